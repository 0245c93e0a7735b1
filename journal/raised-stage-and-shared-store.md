# A raised stage was separated from the readers of its store

**Found by** an independent tester. Two `UNTIMED` inputs fed two stages, and a `MERGED` input without records also forwarded to one of them. The other stage's window handler read old rows of the shared store.

**Cause.** The stage was [raised to the depth of its deepest writer](stage-with-two-depths.md). The exception for a store that a lower depth shares covered processors, and no handlers.

**Fix.** It covers handlers too.

**Test.** `StageBacklogTest#stageIsNotRaisedAboveAHandlerThatSharesItsStore`.

**Open.** A stage that looks the shared store up per call is not seen, so the other stage is raised, and joins see rows of another time (`StageWithTimersTest#stageIsNotRaisedAboveAStageThatLooksUpItsStorePerCall`). Raising is kept, because such a job was correct only until its deeper writer emitted a record. Without raising, a stage that shares no store drops records.
