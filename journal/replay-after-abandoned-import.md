# A cut-over skipped the checks of the replay after an abandoned import

**Found by** an independent tester of the operator commands. An import of IDs was killed or failed at its last row, and was abandoned. `cutover` exited with 0, and wrote 100 accepted payments to a new output as duplicates. No release has this bug.

**Cause.** Only successful imports counted as a reason why the replay can differ, but the rows that a failed run has sent remain.

**Fix.** Every run with a file that is not of a backup counts. The property `imported-rows` is still set only on success: it disables the comparison of totals, so its absence can only cause a refusal.

**Test.** `RestoreExactnessIT#rowsOfAnAbandonedImportRequireAComparedReplay`.

**Cost.** A run that failed at its first row also enables the checks.
