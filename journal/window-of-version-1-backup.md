# A backup of 0.2.0 was restored into a shorter window

Found by an independent model tester: the old window was 30 days, the new workers had the default, and 100 of 100 retries were accepted again. `import` exited with 0.

**Cause.** The check needs the backup's window, which export version 1 lacks.

**Fix.** The restore first reads such a backup's IDs, and refuses if one is older than the new window at its task's stream time. That costs one more pass over the files, on one thread. Without `positions.csv` there is no stream time to compare.

**Test.** `RestoreIT#backupOfExportVersion1NeedsAWindowThatHoldsItsIds`.
