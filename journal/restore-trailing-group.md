# A restore refused the group of the exported application

Found by an independent model tester. After a stop under load, `--start-from-group` was refused in some runs.

**Cause.** The group trails the last commit, and so the backup.

**Fix.** For that group, the handover is at the later of the two offsets. A final publication at SIGTERM would not have
covered a kill.

**Test.** `RestoreIT.groupOfTheExportedApplicationMayTrailTheBackup`.

**Cost.** None.
