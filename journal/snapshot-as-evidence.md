# A restore needed a worker that was refused

**Found by** a model tester on real brokers.

**How it showed.** Both internal topics, the disks, the consumer group and the transactional IDs were lost. The worker found results in the output, exited, and said to run `attest restore`, which said to start a worker. If the results had [expired too](second-application.md), the application started as a new one.

**Cause.** A first start did not count snapshots as evidence of an earlier run.

**Fix.** A snapshot from the same Kafka cluster halts every task, unless the application was reset or has failed over. `restore` then proceeds. Snapshots of another cluster do not count, so a waiting region still starts.

**Still open.** The first worker has an empty disk, no result is retained, and it has no store, or one that stays unavailable for 15 s. It then sees exactly what a new application sees. Waiting for the store without a limit would let its outage stop a new job. Reading the whole output instead of samples adds nothing once the results have expired.

**Tests.** `StateContextTest`, with a known bug for the open case.

**Cost.** A first start lists the store, and waits up to 15 s for it.
