# An erasure in the waiting region deleted later payments

A model tester erased a merchant in both regions. The command timed out in the waiting one, and its request stayed. After a later failover, the merchant's total was 1 instead of 2,101.

**Cause.** A request follows a handover and its replay, however long the task has waited.

**Fix.** The command refuses an application whose tasks wait. A failover prints and removes any request that a library call or an earlier release has left. A call that still waits makes a new one.

**Remainder.** A library call before a cut-over still follows the replay. It has not returned by then.

**Test.** `FailoverErasureTest.erasureInTheWaitingRegionDeletesNoLaterPayment`.
