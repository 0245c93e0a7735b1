# An untimed stage did not wait for the same window of other tasks

**Found** in a review, and reproduced in simulation. A join of two aggregates in `UNTIMED` stages paired different windows.

**Cause.** The barrier waits for the handlers that are due by the task's latest time. No record of an untimed stage counted for that time, so a [window's result](window-results-in-a-stage.md) passed before other tasks had closed that window.

**Fix.** The due time of such a record counts. It is a stream time that the writing task has reached.

**Test.** `StageBacklogTest#untimedStagesWaitForTheSameWindowOfEveryTask`.

**Cost.** A handler's record advances the receiving task's stream time to its due time, also in an untimed stage.
