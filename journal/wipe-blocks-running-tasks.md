# Wipes blocked the running tasks

Found by an independent model tester: with an fsync of 150 ms, 30 returning damaged copies stalled a worker's other tasks for 3.5 to 5.8 s, against 2 s with intact copies.

**Cause.** A wipe synced the manifest's deletion on the task's thread, before it deleted the other files.

**Fix.** The task's thread only deletes the manifest. A background job syncs the directory and deletes the other files, and the copy waits for it. This covers damaged, outdated and unplaced copies. If the store closes first, the next open finishes the wipe.

**Cost.** A rebuild searches for its start a second time. Wipes share the background threads with checkpoints. Applying the first commit of a reseed still wipes on the task's thread.

**Tests.** `DiskIsolationTest#wipeSyncsNothingOnTheTaskThread` and `#nextOpenFinishesAnInterruptedWipe`.

**Open.** An independent model tester of this fix measured 5.6 s with deletions of 150 ms (`#wipeDeletesNothingOnTheTaskThread`). Moving the manifest's deletion into the job was not tried: a store that closes first would then reopen a state that its copy has given up.
