# Erased data that stayed, and a tombstone that was not stored

A model tester searched the disks and the changelog for erased bytes, and another failed over after an erasure.

| Finding | Cause | Fix | Test |
| --- | --- | --- | --- |
| Values stayed in copies that had moved to another worker | Such a copy is kept unchanged for the truncation delay, and a restart began that time again | A copy that lacks a tombstone of its task is deleted early, under the same proof as when the disk is low | `ErasureTest.totalLeavesACopyThatHasMovedAway` |
| An erased key stayed in an idle changelog | A rebuild starts at a record with a schema. That was the erasing commit or an earlier one, and deletions name their keys | The commit after an erasure has a schema | `SweepTest.rebuildOffsetPassesTheRecordWithTheErasedKeys` |
| A failover undid a confirmed erasure | A worker without `snapshot.store` reported success without a write, although the task had snapshots | It writes the tombstone to the store that the task's commit names | `ErasureTest.workerWithoutASnapshotStoreWritesTheTombstoneToThatOfTheSnapshots` |

**Cost.** A task that returns to a worker after an erasure gets a whole new copy. An erasure waits while that store is unreachable.
