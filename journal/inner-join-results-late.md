# The results of an inner join were late for the following windows

**Found by** a model tester. A count behind a join counted 200 of its 400 results.

**Cause.** The join's delay counted only unmatched records. But a record finds a match until that one's window closes, so a matched result can be as far behind.

**Fix.** The delay is that of the longer side for every kind of join. The difference is a [handler delay](handler-delays.md), so no store changes.

**Test.** `ChainedStepsTest.resultsOfAnInnerJoinAreNotLate`, for five kinds of receivers.

**Cost.** Windows behind an inner join close later by the join's window and grace period.
