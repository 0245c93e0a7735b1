# A query that scanned a slow disk was never abandoned

**Found by** an independent model tester of [an earlier fix](hanging-read.md). The tasks of its thread had no result for 48 s.

**Cause.** A read can be abandoned only outside the store. A scan that waits for the disk is inside it at almost every attempt.

**Fix.** An attempt that finds the read inside the store makes its next call of the store fail, at no cost.

**Test.** `GuardedReaderTest`.
