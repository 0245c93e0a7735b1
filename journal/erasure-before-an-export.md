# A restored application accepted the total of an erased merchant

It was a known issue. After an erasure, `attest import` refuses the merchant's totals. After the restore of a later export it accepted them, so an old file could undo the erasure.

**Cause.** An export had only the number of each task's tombstones.

| Option | Outcome |
| --- | --- |
| Copy the tombstones, as for [later erasures](erasure-after-an-export.md) | A tombstone deletes, and blocks restored rows. The export can have a total of the merchant's later payments |
| A mark in the merchant's task | A hash does not give the task, so with another task count every task would need every mark |
| **A property in any task's ledger, which the command checks** | Chosen. Each hash is stored once, and workers of 0.4.0 keep it too |

**Fix.** `positions.csv` lists the hashes, with those of earlier restores. The restore's import stores them before its first row. `attest import` stops at a total of such a merchant, and names its line. For an export of 0.4.0, `cutover` takes the hashes from the old control topic.

**Cost.** About 90 bytes of ledger for each erased merchant, and one more read of the ledgers in each import.

**Remainder.** The command of 0.4.0 does not check. An export of 0.4.0 whose control topic is lost has no hash.

**Tests.** `RestoreSimulationTest`: `erasureBeforeTheBackupStillRefusesImports` and `erasureThatTheBackupDoesNotListRefusesImportsAfterTheCutover`.
