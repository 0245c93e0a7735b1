# Erased data that stayed, and a tombstone that was not stored

A model tester searched the disks and the changelog for erased bytes, and another failed over after an erasure.

| Finding | Cause | Fix | Test |
| --- | --- | --- | --- |
| Values stayed in copies that had moved to another worker | Such a copy is kept unchanged for the truncation delay, and a restart began that time again | A copy that lacks a tombstone of its task is deleted early, under the same proof as when the disk is low | `ErasureTest.totalLeavesACopyThatHasMovedAway` |
| An erased key stayed in an idle changelog | A rebuild starts at a record with a schema. That was the erasing commit or an earlier one, and deletions name their keys | The commit after an erasure has a schema | `SweepTest.rebuildOffsetPassesTheRecordWithTheErasedKeys` |
| The totals stayed in the changelog of an idle payments task, as the manual said | The windowed set holds the rebuild start until stream time passes | An attribute names the erasing commit. If stream time stops for the truncation delay before the rebuild start has passed it, the task rewrites its changelog. A rewrite after every erasure would pause busy tasks | `ErasureTest.totalLeavesTheChangelogOfAnIdlePaymentsTask` |
| A failover undid a confirmed erasure | A worker without `snapshot.store` reported success without a write, although the task had snapshots | It writes the tombstone to the store that the task's commit names | `ErasureTest.workerWithoutASnapshotStoreWritesTheTombstoneToThatOfTheSnapshots` |

**Cost.** A task that returns to a worker after an erasure gets a whole new copy. An erasure waits while that store is unreachable.
