# The rollback of the only stage changed an unrelated join

**Found by** an independent tester. After the rollback, a `MERGED` stream joined later rows and saw a later stream time.

**Cause.** The stream had waited at depth 1 while the table ran ahead at depth 0. The version without a stage ignored the [replaced rows](store-shared-by-depths.md), and continued from the time of depth 0.

**Fix.** It continues from the time of depth 1 if sources waited there, and reads the replaced rows until its time has reached that of depth 0. Windows that a depth has closed stay closed.

**Test.** `StageBacklogTest#mergedSourceKeepsItsRowsAndItsTimeWhenTheOnlyStageIsRolledBack`.

**Cost.** One more read for each access to the table, until the task next starts.
