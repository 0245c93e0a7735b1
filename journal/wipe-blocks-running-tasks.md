# Wipes block the running tasks (open)

Found by an independent model tester: with an fsync of 150 ms, 30 returning damaged copies stalled a worker's other tasks for 3.5 to 5.8 s, against 2 s with intact copies.

**Cause.** A wipe syncs the manifest's deletion on the task's thread, before it deletes the other files.

**No fix was tried.** That order must stay, so the wipe has to become a background job that the copy waits for.

**Test.** `DiskIsolationTest#wipeSyncsNothingOnTheTaskThread`, marked `@KnownBug`.
