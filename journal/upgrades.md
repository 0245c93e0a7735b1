# Feature levels and the agreed definition

## Problem

Each worker appended an identity record with whatever it was started with, and every live record bound every worker. On real brokers: a canary with one more store or dead-letter topic locked the old version out for good; a worker with input and output swapped joined and wrote results into the input; a worker with a 1 h window expired the IDs that a 7 d worker had accepted. A new record type halted old workers, so no format could change.

## Advertising support to format version 1

| Option | Finding |
| --- | --- |
| A new heartbeat field | The old coordinator skips the heartbeat, and declares the worker dead |
| The Kafka key of a heartbeat | Tolerated, but heartbeats last five minutes and only the coordinator reads them, so absent workers need a second mechanism |
| A tombstone with the data in its key | Tolerated, but compaction removes it |
| An empty identity record under another key | Tolerated, but hides the loss of the real ones |
| **A halt of task 2,147,483,647 with the record as its reason** | The old release takes keys as they come, and ignores tasks beyond its count. Durable, and read by every worker and tool |

Member records were first keyed by state directory. Two processes on a cloned disk, a fault that the simulation injects, would then overwrite each other for ever; the key now has the process ID too.

Old workers write no member record. New ones write it for them, from every claim and placement that they read, superseded ones included, and the coordinator also from heartbeats.

## What a worker with an addition does before all have it

| Option | Finding |
| --- | --- |
| It runs; old workers drop the added store | An added table loses its rows, while its input position stays |
| It runs; old workers carry the store unchanged | A store that derives from an old input is stale when the task returns |
| It runs, and its writes to the store are discarded | Its results are wrong: a count stays 1 |
| The side with the majority runs | Keeps half the capacity, but a partial rollout changes the state |
| It runs no task until all have the addition | Always right, and the first choice. But the last of 160 old workers would carry 2,048 tasks, and a waiting worker failed its readiness check, which stops a rollout |
| It runs, and each task empties the store when it returns to an old worker | Full capacity, but a crash would lose timers and counts |
| It runs, and does not read an added input yet | Built and dropped: after a restart of all workers, the new code processed the backlog for 2 s without its new input |

The choice depends on the change. An output carries no state, so it needs no agreement. A store, an input or a partitioner takes effect with a majority of at least two, which keeps half the capacity. The partitioner joined the definition after a `crc32` canary rejected 362 valid payments. A removal still needs all workers, or a few old ones that are started by mistake would empty a store.

A longer window is different: it needs no new code, so all workers apply the longest at once. The first design made it wait too, and would have counted a retry twice that the operator had just asked to remember.

Counting absent workers for ever would stop a deployment onto new disks, since all running workers would be waiting. For definitions an absent worker therefore counts as replaced after 20 s, if the running workers are at least as many. The level cannot be lowered, so there it counts until an operator removes it.

Definitions are decided by log order: the first record of each epoch counts, and each attempt has its own key, so compaction cannot change the outcome. A task runs only under a claim that follows the last change, so an owner that reads the control topic late cannot go back to a shorter window.

## Rolling back a store

Dropping it needs a new commit format, and destroys data at once if the rollback was a mistake. It is kept instead, and the same name added later maps to a new generation. The cost: a removed key-value store keeps its space and its share of the sweep. The generations follow from the definition records, so they do not survive the loss of the control topic; the tasks then halt on a store that no definition names.

A table that is added again is read from its start if the last commit's claim precedes the addition. That assumed that only a processing owner commits. An operator's commit or a snapshot carried the old position under a new claim, and a join then ran against the empty store. An operator's commit now keeps the claim offset of its state, and an owner commits the rewind before a snapshot.

## Roles of topics that version 1 pinned

Its identity has no roles, but commits have a position for each input. The first new worker reads last commits until they confirm its inputs. Without any commit it runs no task until one appears or all workers agree.
