# A cut-over from an earlier export undid an erasure

It was a documented limit. The new application got the erased totals from the export or from the replay, and nothing said so unless the merchant had paid again.

**Cause.** A tombstone's hash depends on the application ID, and nothing passed it on.

| Option | Outcome |
| --- | --- |
| Refuse, and let the operator erase again | That would also delete the merchant's later payments |
| Drop the merchant's rows during the import | The replay would add the payments between the export and the erasure again |
| **Copy the tombstones, each with the ID of its application** | Chosen. The task already repeats a tombstone at its position |

**Fix.** Before the replay, `cutover` reads the control topics of the exported application and its successors. In the same input a tombstone keeps its offsets. Before a new input it goes to every task, because the task count can differ. A task counts the copies in its commits, and the command waits for that count, since the replay's start arrives through another topic. A recorded position can now be reached during a replay; it had needed the takeover, which would have deadlocked.

The export states each task's number of tombstones. Without it, an erasure just before the export has the same position as one just after. Repeating the former is harmless, but an import into a running application, which cannot repeat it, would have been refused without a reason.

**Printed instead:** a copy of the input, an erasure that the replay has already passed, and feature level 4, whose workers would hash with the wrong ID. So is an erasure that the old control topic has lost, if the old commits or consumer group [count it](erasure-without-a-store.md). We first assumed that the plan then reports unknown imports anyway; a model tester showed that it does not (`erasureThatTheOldControlTopicHasLostNeedsAnAcceptance`). If the changelog and the group are lost too, or 0.4.0 has erased, nothing counts it.

**A table's reload** was listed beside this, but only deletes rows, and a first load does not restart after an erasure.

**A model tester broke this twice.** An erasure from before a growth and before the export was repeated, and deleted a later payment in the added partition: its tombstone lacks that partition, which was not compared (`erasureBeforeAGrowthAndTheBackupIsNotRepeated`). And a second import of the export brought the total back, because `isErased` hashed only with the own application ID (`repeatedImportOfTheBackupDoesNotUndoAnInheritedErasure`).

**Cost.** One more read of the old control topics at the start and at the takeover.

**Tests.** `RestoreSimulationTest`: `cutoverRepeatsAnErasureThatHasFollowedTheBackup`, `moveToANewInputRepeatsAnErasureThatHasFollowedTheBackup` and `runningApplicationRefusesOnlyABackupThatPrecedesAnErasure`.
