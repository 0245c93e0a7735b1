# A stage joined later rows in a job without expiry

**Found by** an independent tester. After a crash, repartitioned orders joined prices that were written after them.

**Cause.** Only timers, windows, a set or a time to live made a job's stages [ordered](stage-order.md), and only an ordered job keeps a table's replaced rows.

**Fix.** A `MERGED` `materialize` input does so too.

**Test.** `StageBacklogTest#stageJoinsTheRowOfItsTimeInAJobWithoutExpiry`.

**Cost.** Such a job now has the latency of an ordered stage.
