# `verify` passed a task whose added partition had lost records

**Found by** a model tester on real brokers.

**How it showed.** An input grew while the workers were stopped, and retention deleted payments from the added partitions. `verify` printed `REUSE`, and `recover` had nothing to do. The next start halted the tasks.

**Cause.** The prediction checked only the positions in the last commit, which has none for such a partition.

**Fix.** It also checks offset 0 of each added partition that the owner would read from there, by the rule that the plan of a recovery uses.

**Tests.** `StateContextTest.recoveryFindsDeletedRecordsOfAnAddedPartitionBeforeAnyWorker`.
