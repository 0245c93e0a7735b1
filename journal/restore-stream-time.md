# A restore advanced stream time

Found by an independent model tester. 100 of 600 duplicates were accepted after a restore.

**Cause.** An ID of an untimed payment has the brokers' time, and importing it moved stream time there.

**Fix.** Restored IDs do not advance stream time, which comes from `positions.csv`. Limiting the batch's timestamp alone
would have shortened that ID's window, so `WindowedSet.restorePair` keeps its time.

**Test.** `RestoreIT.backupOfExportVersion1IsRestoredAndKeepsItsPayments`.

**Cost.** One more method in the API.
