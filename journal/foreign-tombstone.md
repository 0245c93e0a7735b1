# A restore applied another application's erasure

Found by a model tester. `attest restore` on a healthy application deleted a live total of 930, and then refused. The store had the erasure of a staging environment, or one from before a reset.

**Cause.** The command copied tombstones to the control topic before any plan, if they belonged to the newest snapshot of any changelog.

**Fix.** They are a step of the plan, for the restored tasks only, and only from the application's [lineage](snapshot-lineage.md). Only that lineage is recorded as replaced.

**Test.** `SnapshotLineageTest.restoreOfAHealthyApplicationChangesNothing` and `restoreInPlaceIgnoresAnotherEnvironment`.
