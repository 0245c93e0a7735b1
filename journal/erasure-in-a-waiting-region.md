# An erasure in the waiting region deleted later payments

A model tester erased a merchant in both regions. The command timed out in the waiting one, and its request stayed. After a later failover, the merchant's total was 1 instead of 2,101.

**Cause.** A request follows a handover and its replay, however long the task has waited.

**Fix.** The command refuses an application whose tasks wait. A failover prints and removes any request that a library call or an earlier release has left. A call that still waits makes a new one.

**That fix was too narrow.** It tested for a task without any input. After an import, or during the replay, the command still left its request, and a model tester got a total of 1 instead of 15. It now refuses until every task has taken over (`FailoverErasureTest.erasureIsRefusedUntilTheTakeover`). After a cut-over, that costs a read of each task's last commit.

**Remainder.** A library call before a cut-over still follows the replay. It has not returned by then.

**Test.** `FailoverErasureTest.erasureInTheWaitingRegionDeletesNoLaterPayment`.
