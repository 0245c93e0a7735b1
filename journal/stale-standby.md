# A cut-off standby counted as caught up

Found by an independent model tester: a standby that could not reach its changelog's leader showed a lag of 0 instead of 600, and was handed the task.

**Cause.** The lag came from the last successful fetch.

**Fix.** It is unknown while fetches fail, and such a standby is not caught up. In an outage of a broker, its tasks therefore count as without a standby.

**Test.** `FailingFetchTest#standbyThatCannotFetchIsNotCaughtUp`.
