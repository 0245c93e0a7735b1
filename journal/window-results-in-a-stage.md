# A window's result had no fixed position in the next stage

**Found by** an independent tester. A window's result joined another row after a crash than without one. Results of one window from different tasks were processed in arrival order, so a join of two aggregates paired different windows.

**Cause.** The handler runs at the window's end plus its grace period, but its record was merged by its timestamp, the end less 1 ms. The next depth could already be past that time, and its barrier waited only for the handlers that were due by then.

**Fix.** The stage's header has the handler's due time, which further stages inherit. A record with an earlier timestamp is merged at that time, before its other records and its handlers, and sees a stream time 1 ms lower. The barrier therefore waits for the same window of every task, and a window with the same due time still counts the record.

**Rejected.** Keeping the next depth a grace period behind would delay its other records until more input arrives.

**Tests.** `StageBacklogTest#windowResultJoinsTheLastRowBeforeItsDueTime`, `#resultsOfOneWindowFromDifferentTasksFollowTheOrderOfTheStages` and `#windowResultPrecedesTheNextStagesWindowWithTheSameDueTime`.

**Cost.** 8 bytes in the header and in the buffer's key of each such record.
