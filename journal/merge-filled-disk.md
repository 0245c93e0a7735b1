# One merge filled the disk for all tasks

Found by an independent model tester: on a disk that was 60% full, one task's merge failed again and again. Other tasks halted, and intact copies were deleted.

**Cause.** A merge started without a look at the free space, and its partial file stayed until the task was opened again.

**Fix.** Merges reserve their output, together at most three quarters of the free space. One that does not fit gives way to a smaller one, since deferring alone would stop all merges of its store. A failed or cancelled job deletes its files.

**Cost.** On a nearly full disk a store has more runs. Another program that fills the disk during a merge still fails that copy.

**Tests.** `DiskIsolationTest#mergeWaitsForDiskSpace` and `#failedJobDeletesItsPartialFile`.

**A bug of the fix.** An independent model tester found that 10 MB of overwritten values now filled a disk of 52 MB. A full merge was estimated at twice the live bytes, so it never ran. The estimate is now 1.25 times (`DiskIsolationTest#mergeOfOverwrittenValuesRunsIfTwiceItsOutputIsFree`).
