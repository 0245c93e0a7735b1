# A restore shortened a window that had grown since the backup

Found in a model's review of the code. Retries between the two windows were accepted again.

**Cause.** The new window was compared only with the backup's.

**Fix.** `cutover` also compares it with those of the applications that it continues. `--accept-shorter-window` confirms a deliberate change.

**Test.** `RestoreExactnessIT.windowThatGrewAfterTheBackupIsRequired`.
