# Arriving tasks blocked the running ones

Found by an independent model tester: with an fsync of 150 ms, 32 returning tasks stopped their thread for 5 s.

**Cause.** Every open synced the task's directory on the task's thread, in case the visible manifest was not durable.

**Fix.** The process remembers which manifests it has made durable. Only the first open syncs, which happens when the worker starts, and an open after a failed publication.

**Test.** `DiskIsolationTest#onlyTheFirstOpenOfATaskSyncsItsDirectory`.
