# Repeated migration commands did not finish

Found by an independent model tester. A cut-over waited without end after the old system had stopped, a snapshot of
totals was refused, a killed export blocked its directory, and backups were readable by all.

**Cause.** Only the process knew that it had seen a member, and only stream time showed an import.

**Fix.** The ledger records both. A cut-over without evidence of a stop exits with the remedy. An export locks its
staging directory, replaces a dead one's files, and uses mode 0600.

**Test.** `TakeoverIT.snapshotOfTotalsTakesOverAfterTheOldSystemStopsBetweenTwoRuns`, `ExportDirectoryTest`.

**Cost.** The ledger properties need feature level 3.
