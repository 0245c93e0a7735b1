# A bad sector stopped its task for good

Found by an independent model tester: reads of one block failed with EIO, and the task was never rebuilt.

**Cause.** Every I/O error counted as transient, and opening a copy reads only its footers.

**Fix.** A file counts as damaged once its reads have failed after each of four opens, while an uncached read of `DIRECTORY_ID` succeeded. A disk that fails as a whole still loses no file.

**Tests.** `DiskIsolationTest#fileThatStaysUnreadableIsDamaged` and `#unreadableDiskDamagesNoFile`.
