# Why Kafka 4.0 brokers are refused

**Problem.** Kafka 4.0 has transaction version 2, and three changed lines let a session commit on it: accept its
`metadata.version`, allow version 12 of `Produce`, and match responses by topic name. Is that safe?

With that change, on one real broker of each version:

| Probe | 4.0.0 | 4.0.2 | 4.2.2 |
| --- | --- | --- | --- |
| A session commits, the changelog is deleted and created again, and the session commits again; 3 runs | committed | committed | refused |
| The epoch after a transaction of epoch 0 times out | 2 | 1 | 1 |

**Writes name a topic, not its ID.** Topic IDs came with version 13 of `Produce`, in Kafka 4.1. On 4.0, results become
visible whose commit record is in the new changelog. A standby's cursor never continues in a recreated topic, so only
the owner has that state. On 4.1 and later, the broker refuses the write and the results stay invisible.

**A timeout on 4.0.0 raises the epoch twice.** Its `TransactionCoordinator` assigns the fencing epoch, and
`prepareAbortOrCommit` raises it again; the source of 4.0.2 lacks the assignment. `TransactionOutcome` reads
`COMPLETE_ABORT` two epochs later as a commit followed by a fence. During a broker upgrade from 4.0.0 to a version that
[skips markers](skipped-markers.md), a worker could thus write a commit marker for an aborted transaction. This follows
from the source and the probe; the upgrade itself was not run.

| Option | Why not |
| --- | --- |
| Compare topic IDs before each commit request | It adds a round trip to each commit, and a broker's metadata can be stale |
| Accept only the later 4.0 releases | Workers tell brokers apart by `metadata.version`, which a patch release does not change. It would not repair the first defect either |
| Accept 4.0 with a warning | A warning prevents neither wrong result |

**Decision.** A worker refuses to start, or stops processing, while any broker is older than 4.1, and says why. The
fencing and crash tests were not run on 4.0, since passing them would not change this.
