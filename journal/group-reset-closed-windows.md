# A reset of the consumer group closed windows early

**Found by** an independent tester. While one task was halted, an operator moved the group to the latest offsets, and windows behind a stage counted 500 of 1,000 records.

**Cause.** The barrier trusted any offset of the group.

**Fix.** From feature level 3 on, only an offset whose metadata names a commit counts. Older releases publish none, so their offsets look like an operator's.

**Test.** `StageTimeTest.resetOfTheConsumerGroupClosesNoWindow`.

**Cost.** After a reset, stages wait up to 15 s for the next publication.
