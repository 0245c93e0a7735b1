# A move to a new input lost one expired payment

**Found by** a model tester. The old application accepted one payment after the export, and retention deleted it. `cutover --from-beginning` printed no loss, and the totals lacked it.

**Cause.** The check took one deleted offset after the export for a transaction marker, which a task need not pass.

**Fix.** That offset counts as a marker only if a record precedes it, and the exported application's changelog shows no change of state after it.

**Test.** `RestoreSimulationTest.moveIsRefusedIfTheOnePaymentAfterTheBackupHasExpired`.

**A payment that nothing has read** still looked like a marker. The export now looks at that offset while it exists, and records if it has no marker. A task reads a transaction's records only after its marker, so one cannot appear there later. `RestoreSimulationTest.moveIsRefusedIfOneUnreadPaymentHasExpired` shows it. It costs the export two lookups for each partition, and a fetch if the task lags.

**Open.** If the offset has expired before the export, or the export is of 0.4.0, no evidence is left. A refusal would hit every idle partition of a transactional producer.
