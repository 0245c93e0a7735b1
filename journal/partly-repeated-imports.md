# A restore passed with only some of the later imports

Found by an independent model tester. `cutover` exited with 0, and a merchant's total lacked an imported balance.

**Cause.** The command asked only whether the new application had imported anything, and only with `--start-from-group`.

**Fix.** Each `import` and `cutover` records its files' checksums and its offset ranges on the control topic. `ImportAudit` explains every offset of the old import topic since the backup by such a record or by reading it. A missing file, totals in another order, or an unexplained offset refuses the cut-over, before the replay and again after the fence.

**Rejected.** The import topic is truncated after an hour, so its rows can be neither compared nor copied. A ledger entry is lost with the changelog, which is the usual reason for a restore.

**Test.** `RestoreGuardIT.everyImportAfterTheBackupMustBeRepeated`, `ImportAuditTest`.

**Cost.** An import reads each file once more. The control topic grows by up to 2 MiB. Where the evidence is lost, an exact restore needs `--accept-missing-imports` too.
