# Preflight, the chart and the autoscaling signal

## The problem

A worker refuses an unsuitable cluster at the first failed step, and some ACLs are used only hours later (Delete) or in a failover. So an operator learned one missing item for each attempt. Deployment was one YAML file to edit by hand, with the alerts as a column in the manual.

## Finding ACLs without using them

| Option | Result |
| --- | --- |
| `DescribeAcls` | Needs Describe on the cluster, which a worker lacks, and fails with other authorizers |
| Do each operation | Changes the cluster: `InitProducerId` writes a record, and `FindCoordinator` creates `__transaction_state` |
| **Ask the broker for its decision** | `Metadata` reports a topic's authorized operations, even if it does not exist. `EndTxn` for an unknown ID and `Heartbeat` for an unknown member are authorized before they fail, on any broker. `CreateTopics` with `validateOnly` also applies the cluster's policy |

A topic's operations omit Create if the ACL is on the cluster, so that one is tried with `validateOnly`. `SecuredBrokerIT` removes each ACL of the manual's table in turn, and requires that preflight names it and nothing else. The settings are checked by the worker's own `SafetyRules`.

Preflight does not check the snapshot store, or the rules for [first starts](second-application.md), which read topics.

## What to scale on

| Signal | Why not |
| --- | --- |
| Input lag | It is near zero until the workers are saturated, and it grows during an outage of Kafka, when more workers do harm |
| The process's CPU time | It misses a thread that waits for the disk, and a saturated thread on a machine with more cores than threads |
| **The processing threads' time outside their idle wait** | Chosen. It includes disk reads, collections and preemption by the worker's other threads, so it reaches 1 whatever the limit is |

It is a counter, so that the scraper chooses the interval. The cost is two clock reads for each step of a loop.

The autoscaler and the Prometheus Operator's resources are off by default, because each needs something that a cluster may lack: without an adapter the autoscaler has no metric, and without the resource types the installation fails. The autoscaler removes one worker at a time, since two could hold both copies of a task.

## What was not run

There was no container runtime, Kubernetes cluster or Grafana. `DeploymentFilesIT` renders the chart with Helm, runs workers with the rendered arguments, and evaluates each dashboard query on a Prometheus that scrapes them. The image was never built, and the autoscaler's periods are reasoned, not measured.

## Independent test

An independent model tester compared `attest preflight` with a worker's start in ten cases on one broker without ACLs, and preflight created no topic. Both refused missing topics, a compacted input, an unsafe changelog and an unreachable broker, but preflight passed three cases that the worker refused: a second application on the same topics, a shorter `--window` and an added `--input-format`.

`helm template` and `promtool test rules` showed three more defects at that time:

- The disruption budget covers one release, so one release for each zone allows an eviction in every zone at once.
- An unquoted `applicationId: 20270110` in a values file renders as `2.027011e+07`.
- `AttestStateDiscarded` misses a wipe that precedes the first scrape of a new series, as for a pod with a new address.
