# The import check requested superseded totals

Found by an independent model tester. `cutover` refused an exact state and named files to import. Their totals replaced newer ones, and the command then exited with 0. It was a regression of [that check](partly-repeated-imports.md).

**Cause.** Every application without a successor record counted as later than the snapshot, in name order. Even a failed import voided that record. A file from before the backup could follow its correction unnoticed.

**Fix.** `ImportLineage` orders applications by succession and by their input offsets. It omits those that ended before the snapshot; where the order is unknown, the refusal names no file. A repeated file from before the backup requires the later files with totals. An import of only IDs no longer disables the comparison of totals, and the comparison covers the output of each application in the succession.

**Test.** `ImportLineageTest`, `ImportAuditTest.fileFromBeforeTheBackupRequiresItsCorrections`.

**Cost.** An unknown order needs `--accept-missing-imports`. A file that the exported application has not listed counts as a deliberate correction.
