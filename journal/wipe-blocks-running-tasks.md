# Wipes blocked the running tasks

Found by an independent model tester: with an fsync of 150 ms, 30 returning damaged copies stalled a worker's other tasks for 3.5 to 5.8 s, against 2 s with intact copies.

**Cause.** A wipe synced the manifest's deletion on the task's thread, before it deleted the other files.

**Fix.** The task's thread only deletes the manifest. A background job syncs the directory and deletes the other files, and the copy waits for it. This covers damaged, outdated and unplaced copies. If the store closes first, the next open finishes the wipe.

**Cost.** A rebuild searches for its start a second time. Wipes share the background threads with checkpoints. Applying the first commit of a reseed still wipes on the task's thread.

**Tests.** `DiskIsolationTest#wipeSyncsNothingOnTheTaskThread` and `#nextOpenFinishesAnInterruptedWipe`.

**Second fix.** An independent model tester of this fix measured 5.6 s with deletions of 150 ms (`#wipeDeletesNothingOnTheTaskThread`). The job now deletes the manifest too. The objection had been that a store which closes first would reopen a state that its copy has given up. So only that close deletes the manifest on the task's thread. A crash before the job equals a crash before the verdict: the next open verifies the files again.
