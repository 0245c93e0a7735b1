# A move to a new input lost one expired payment

**Found by** a model tester. The old application accepted one payment after the export, and retention deleted it. `cutover --from-beginning` printed no loss, and the totals lacked it.

**Cause.** The check took one deleted offset after the export for a transaction marker, which a task need not pass.

**Fix.** That offset counts as a marker only if a record precedes it, and the exported application's changelog shows no change of state after it.

**Test.** `RestoreSimulationTest.moveIsRefusedIfTheOnePaymentAfterTheBackupHasExpired`.

**Open.** One payment that expired before anything read it still looks like a marker. It never had a result.
