# The check of a former input ended silently

**Found by** a model tester. After a move to a new input, an export and its restore, 40 payments in the old input got neither a result nor a halt. The same followed the recovery of a recreated input.

**Cause.** The `RetiredInput` is a ledger property, which the export omitted. The monitor also took a task without a handover for one without a former input, but a recovery removes the handover. A second move replaced the first input unreported.

**Fix.** `positions.csv` has the value, and a restore commits it. The monitor asks the ledger, and retries after 2 s instead of a minute. A second move prints the end of the first check as a loss, unless that topic is deleted.

**Test.** `RestoreSimulationTest.checkOfAFormerInputOutlastsARestoreAndEndsOnlyWithAnAcceptance`. The monitor's change was checked only on a real broker.

**Cost.** A second move needs the deletion of the first input, or an acceptance.
