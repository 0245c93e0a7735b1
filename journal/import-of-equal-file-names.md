# A file of the same name completed a failed import

Found in a model's review of the code. `totals/part-0.csv` cleared the receipt of a failed `ids/part-0.csv`, so `cutover` started without those IDs.

**Cause.** Receipts and the import history identified a file by its name alone.

**Fix.** A file completes another only if it has the same absolute path or the same bytes. Different files at one path, also on two machines, still count as a correction.

**Test.** `RestoreExactnessIT.fileOfAnotherDirectoryCompletesNoFailedImport` and `ImportIdentityTest`.

**Cost.** A corrected file must keep its path.

**Open.** After a different file at the same path, `cutover` exits with 0, and a retry of the failed file's ID is accepted: `RestoreLimitsIT#otherFileAtTheSamePathCompletesNoFailedImport`.
