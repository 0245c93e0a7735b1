# A table overtook the records behind a discarded outlier

**Found by** an independent tester. After a crash, the records behind a filtered `UNTIMED` record with a timestamp 2 minutes ahead joined later rows and missed their windows.

**Cause.** A `materialize` input passed that record without a [trial call](filtered-outlier.md), and its rows advanced the stream time of depth 0.

**Fix.** A table requests the trial call too. A trial call cannot read a table, so it skips `TableGate`, which would end the table's first load, or halt for an incomplete table before the record is due.

**Tests.** `StageBacklogTest#tableDoesNotOvertakeTheRecordsBehindADiscardedOutlier` and `FirstTableLoadTest#trialCallDoesNotEndTheFirstLoad`.

**Cost.** The discarded trial calls also occur in a backlog of one `UNTIMED` input and a table.
