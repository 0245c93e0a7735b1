# An old refusal failed a resumed import

A model tester read this in the code. A task had refused a row of one import. Another, valid import was interrupted, and its second run failed with that refusal, after it had deleted its resume points.

**Cause.** A resumed run did not know where its first run had begun, so it counted every refusal in the ledgers.

**Fix.** A resume point has the offsets before its file's first row. One of 0.4.0 lacks them, and still counts every refusal.

**Tests.** `RestoreSimulationTest`: `resumedImportIgnoresTheRefusalOfAnEarlierImport`, and `resumedImportReportsTheRefusalOfItsFirstRun` for the opposite mistake.
