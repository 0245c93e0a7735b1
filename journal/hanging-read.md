# A hanging query or dry run blocked its thread

**Found by** an independent model tester, with [the other hangs](hang-in-callback.md). All tasks of the thread stopped.

**Cause.** Only calls within a running task's execution could be abandoned.

**Fix.** After half the progress timeout, which is before the tasks would move, the thread is replaced. A read's function can no longer reach the store, and it fails together with the reads queued behind it. A dry run ends the warm-up.

**Cost.** A read that takes that long fails even if it would return. While four functions hang, their task refuses reads, which bounds the threads.

**Test.** `HangingReadIT`.
