# A restore of a backup of 0.2.0 repeated results or omitted imports

**Found by** an independent tester of the operator commands. After a reset of the exported application, its results since the backup were written again. With a new output or input, its later imports were missing. `cutover` exited with 0.

**Cause.** Export version 1 names no application. `cutover` found one only if it had the same input and output, and otherwise skipped its checks.

**Fix.** Without a known old output, `cutover` scans the application's own. If the backup's input is or was on this cluster and no predecessor's imports can be audited, it refuses until `--accept-missing-imports`. It checks the window of each application that has pinned that input's topic ID.

**Test.** `RestoreLimitsIT#backupOfExportVersion1NeedsItsImportsAndRepeatsNoResult`.

**Cost.** Such a restore needs that option even if no import followed the backup, which states no position in the import topic.
