# The rollback of a stage timed out with skewed or constant timestamps

**Found by** an independent tester. With 24 partitions whose timestamps were 4 or 20 s apart, or with constant timestamps, the drain timed out and no task ran. The repeated drain that the error message advised timed out too.

**Cause.** Each [round](drain-order.md) waited 1 s, and stopped only the sources within about a second of the leading one. With constant timestamps, each round admitted a record during that wait.

**Fix.** Only three rounds wait after the first. A later one still reads each source up to an end offset from after its start, so no record overtakes an earlier one that was written before it. The error message and the manual now start the recovery with a pause of the producers.

**Cost.** A source that still runs after those rounds no longer waits 1 s for an earlier record that a producer writes later. That order is a race outside a drain too.

**Tests.** `StageDrainOrderTest#sourcesWithManyDistinctLagsStopInOrderBeforeTheTimeout`, and `StageOrderEdgeCaseTest` for constant timestamps and the recovery.

**Open.** The drain still times out if every round admits a record with the same timestamp. Stopping such sources at an offset would let a record miss a table row of its own timestamp. Each distinct lag also takes a round of about 200 ms, so dozens of them can exceed the timeout.

**Later.** After the barrier's read-back and the end of feature level 2, `sourcesWithManyDistinctLagsStopInOrderBeforeTheTimeout` reached the timeout. Which change added the time was not determined. Two delayed rounds instead of three free a second of the 15.

**Replaced.** [Logical time](stage-migration.md#removing-a-stage) has replaced this mechanism, and closed its open cases.
