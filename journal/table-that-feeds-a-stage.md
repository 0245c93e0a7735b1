# A stage did not wait for a declared table at depth 0

**Found by** an independent tester. A `declareTable` input, whose store an `UNTIMED` source read, forwarded its rows to a stage. In a backlog, 472 of 500 rows missed their window. After a restart, a row of a task without a new source record did so too.

**Cause.** Each execution [finds the table's depth](table-depth.md) from its own lookups, but the barriers assumed depth 1. So the table's stage records had no barrier, and their depth differed between tasks and executions.

**Fix.** A task publishes that its tables run at depth 0, and the first round of each barrier then waits for them. Once a table with a shared store has written to a stage, depth 0 is committed, and the other tasks adopt it (`TableDepth`). A task also calls its sources' factories at the start, so their lookups count before the first record.

**Rejected.** A committed depth for every table would outlive a version that moves the join behind the stage. A fixed depth of 2 for the table's stage records would leave them unordered with the source's.

**Tests.** `TableFeedsStageTest`.

**Cost.** The backlog of such a table delays the stages of all tasks. The sources' factories run once more after each start. A table that has fed a stage stays at depth 0 in a later version with the same stages and tables, even if that no longer shares its store.

**Open.** A source that looks the store up per record shows nothing before its first record. Until one task has had both such a record and a row, the rows of other tasks reach the stage at depth 2. Holding them back would stop a job whose source is idle. `StageWithTimersTest` has the case.
