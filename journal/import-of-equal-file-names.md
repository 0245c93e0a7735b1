# A file of the same name completed a failed import

Found in a model's review of the code. `totals/part-0.csv` cleared the receipt of a failed `ids/part-0.csv`, so `cutover` started without those IDs.

**Cause.** Receipts and the import history identified a file by its name alone.

**Fix.** Before a cut-over, each path and checksum has its own receipt. A file clears it if it has the same bytes, or the same path and the same keys in all rows. The import history identifies a file by its absolute path or its bytes.

**Failed attempt.** Identification by the absolute path let a different file at that path count as a correction.

**Test.** `RestoreExactnessIT.fileOfAnotherDirectoryCompletesNoFailedImport`, `RestoreGuardIT.otherFileAtTheSamePathCompletesNoFailedImport` and `ImportIdentityTest`.

**Cost.** After a syntax error or a change of keys, a corrected file also needs `import --abandon`. Before a cut-over, a file that is not of a backup is parsed once more and hashed once more.
