# The rollback of a repartition stage dropped its records

Found by an independent model tester: after a rolling rollback under load, 20 to 120 inputs had no result, at lag 0.

**Cause.** The coordinator removed the stage as soon as all workers lacked it. Its topic always holds the last commit's records then, and the older version has no processor for them.

**Fix.** The coordinator removes a stage only while no task is claimed and no committed record follows any task's position in it (`StageRemovalCheck`). That alone would stop every rollback under load, so a stopping worker that holds all claims first empties the topics (`StageDrain`). Pausing every source for that was the first idea; it would let a repartitioned record overtake a merged input, so a source still runs as far as such a record waits for it.

**Cost.** The last worker of a job with a stage stops at least three commit intervals later, and at most 15 s. If it is killed instead, no task runs until an operator starts that version once more, or deletes the topic.

**Test.** `StageRollbackTest`.
