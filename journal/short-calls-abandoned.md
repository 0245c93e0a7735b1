# Short calls were abandoned, and a skip passed nothing

**Found by** an independent model tester. Calls of 1.5 to 2 s each were abandoned without end. With two hanging records in one fetch, `recover skip` never passed either.

**Cause.** The loop's step was timed, and one step can make hundreds of calls. A later record was deserialized before the skip had committed, and its hold replaced the decision.

**Fix.** The control thread times each call, and asks a step of more than 300 ms to end after the current one. No call follows a removal until that has committed.

**Tests.** `FailedRecordIT`: `seriesOfShortCallsIsNotAbandoned`, `skipCommitsBeforeTheNextCallHangs`.

**Cost.** One volatile read per call. A hang is abandoned about 0.3 s later.
