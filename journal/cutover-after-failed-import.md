# A failed import did not block the cut-over

The model that added checksums to backups reported this gap. An import that stops at an invalid row closes its marker, so `cutover` started on part of a snapshot.

**Fix.** An import records its file names in the ledger before the first row, and clears them after the last. `cutover` refuses while one remains. The name is used because a corrected file has other content. This needs feature level 3.

**Test.** `RestoreGuardIT.failedImportBlocksTheCutoverUntilItIsRepeated`.
