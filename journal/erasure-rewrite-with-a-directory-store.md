# A directory store kept erased totals in an idle changelog

A model tester erased a merchant of an idle payments job, with a truncation delay of 15 s. Without snapshots, the total left the changelog after 33 s. With a `file:` store it was still there after 150 s.

**Cause.** The rewrite after an erasure was skipped whenever the task's commit named a snapshot. But a directory shortens the changelog only if it is declared as shared and a second worker has read it. A worker whose `snapshot.store` was removed does not shorten it either.

**Fix.** Only an owner with an object store skips the rewrite. Asking whether the log start has passed the erasure would also have rewritten those tasks, because their snapshots need three hours and the rewrite is due after one.

**Cost.** An idle task with a shared directory rewrites its changelog once after an erasure, although its snapshots might have shortened it.

**Test.** `ErasureTest.totalLeavesTheChangelogThatSnapshotsDoNotShorten`.
