# A raised stage was separated from the readers of its store

**Found by** an independent tester. Two `UNTIMED` inputs fed two stages, and a `MERGED` input without records also forwarded to one of them. The other stage's window handler read old rows of the shared store.

**Cause.** The stage was [raised to the depth of its deepest writer](stage-with-two-depths.md). The exception for a store that a lower depth shares covered processors, and no handlers.

**Fix.** It covers handlers too. A review then found that a raised stage was still separated from a stage that shares a store only with its handler, and that a stage that is not raised drops its deeper writer's records. All stages that are connected through stores are therefore raised together, unless they include a source, a cycle, a higher depth, or a caller of a lower depth that writes to a stage.

**Tests.** `StageBacklogTest#stageIsNotRaisedAboveAHandlerThatSharesItsStore` and `#stageIsRaisedWithTheStagesThatShareItsStores`.

**Cost.** The raised stages wait for a longer barrier.

**Open.** A stage that looks the shared store up per call is not seen, so the other stage is raised, and joins see rows of another time (`StageWithTimersTest#stageIsNotRaisedAboveAStageThatLooksUpItsStorePerCall`). Raising is kept, because such a job was correct only until its deeper writer emitted a record. Without raising, a stage that shares no store drops records.

**Failed attempt.** Also raising each stage whose factory looks up no store corrected that join. But such a stage can write to the raised one per call, and its records, which were merged correctly, then followed all others.
