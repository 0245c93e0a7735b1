# An erasure deleted a late payment in another topic

It was a documented limit, which two model testers also met. A merchant was erased after the last snapshot, and paid again with a timestamp below stream time. After a failover that lacked this payment's result, the failover of a library job, or a restore with a recreated input, the repeated erasure deleted that payment too.

**Cause.** A tombstone had offsets, which another topic does not keep, and a stream time, which does not order a late record.

| Option | Outcome |
| --- | --- |
| Count the records in every commit | A field in each commit of every payments task. A count also cannot tell a mirror that ends early from one that another producer has continued |
| Take a snapshot after each erasure | The erasure would wait for an upload, and a mirror that has not reached that snapshot needs the earlier one anyway |
| **Store the hashes of the last 100 records with the tombstone** | Chosen. Snapshots already find their position on a mirror that way |

**Fix.** The task reads those records before it publishes a tombstone. `ErasureSearch` finds them in the other topic. If they are absent, the topic ends before the erasure or is no copy, so the erasure follows the mirror's records and precedes all others. A failover now does that while it plans, also for library jobs, and so does every move of an input to another topic ID. The task only ever sees offsets of its own topics.

Where the order stays in doubt, the plan prints a loss: a tombstone without tails (0.4.0, no store, a failed read) beside a late record, or a late record of an unknown producer on a mirror that ends over 100 records before the erasure.

**Wrong guess.** The first design kept stream time as an upper limit in every case. A record that the task rejects does not advance stream time, so a later timestamp does not prove that it has followed the erasure. The limit now applies only if the tail is not found.

**A model tester's two finds** on the code before this fix needed more.

- An erasure came too early if an earlier record had a timestamp two hours ahead, or was another producer's on the second cluster: the search ended at the first later timestamp, and counted that producer's records as the first cluster's. It now counts only the mirror's, passes other records within the tail, and without tails takes the last early record instead of the first late one. Another producer's record of the erased merchant between the mirror's is a printed loss. Test: `laterTimestampBeforeTheErasureDoesNotAdvanceIt`.
- A withdrawn takeover undid the first region's erasure, because the second had overwritten its object. Each changelog now has its own, and a restore prefers the one with the snapshot's topics. Test: `withdrawnTakeoverKeepsTheErasureOfTheFirstRegion`.

**The generator of an application's life** found that a library job's repeated tombstone was not stored again. The second region could take a snapshot before it had repeated the erasure, and a restore from that one had only the first cluster's offsets. The failover now stores each located tombstone, and a task stores every one that it repeats. Test: `StateContextTest.failoverOfALibraryJobStoresItsTombstone`.

**Cost.** One read of each input partition for each position of an erasure, before its confirmation, and about 1 kB a partition in each stored tombstone. Not timed.

**Tests.** `FailoverErasureTest`: `latePaymentWithoutAMirroredResultSurvivesAfterTransactions`, `latePaymentOnTheSecondClusterSurvives` and `latePaymentAfterATombstoneWithoutTailsIsAPrintedLoss`. `StateContextTest`: `failoverOfALibraryJobKeepsALateRecordThatHasFollowedAnErasure` and `restoreKeepsALateRecordOfARecreatedInputAfterAnErasure`.
