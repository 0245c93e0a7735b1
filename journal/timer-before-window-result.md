# A timer's record made a window's result late

**Found by** an independent tester. A timer and a window with equal due times wrote to one stage, whose window with that due time missed the result.

**Cause.** The timer ran first. A stage keeps a task's order of emission, so the [window's result](window-results-in-a-stage.md) followed the timer's record, which closed the stage's window.

**Fix.** In a job with an ordered stage, windows close before the timers with the same due time fire. Other jobs keep their order.

**Rejected.** Reordering the two records in the stage would break the order of emission.

**Test.** `StageBacklogTest#timerWithTheSameDueTimeMakesNoWindowResultLate`.

**Cost.** For such a job, feature level 3 changes the order of those handlers.
