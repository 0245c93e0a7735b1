# A failover read an added input before its start position

**Found by** the [generator of an application's life](life-generator.md).

**How it showed.** A library job got an input that starts at its end, and its region was lost 18 ms after the agreement. The second region processed that input from its oldest record, and the plan printed no loss. An unavailable store extends that window without a limit.

**Cause.** The coordinator stored the start position only after the agreement. The waiting workers cannot declare one, because their inputs are `HELD`.

**Fix.** A definition that fixes a start position waits for its intent in the store, as a removal does, and the intent has the offsets. A failover from an earlier snapshot prints that it processes the records before them. A recovery in place takes an intent that its workers have as agreed, so it keeps the offsets instead of resolving `end` again.

A repin also takes an intent as agreed if a commit has its definition. Otherwise it stored a context without the start, and a later restore of an earlier snapshot read that input from its oldest record.

**Cost.** While the store is unavailable, such a deployment waits, and the workers that have it run no task.

**Not fixed.** The loss is printed, not avoided. That would need the records before the start in the intent, as [a tombstone has them](erasure-tails.md). The snapshot that follows each deployment ends it after seconds.

**Tests.** In `StateContextTest`: `startPositionWaitsForTheStoreSoThatAFailoverPrintsItsLoss`, `startPositionIsRestoredFromItsIntent` and `startPositionOfAnIntentSurvivesARepinForALaterRestore`.
