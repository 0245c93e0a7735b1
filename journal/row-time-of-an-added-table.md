# The rows of an added table counted from the time of the deployment

**Found by** the [version campaign](version-campaign.md), in 1 of 80 seeds: a join found no row, although the row was a day old. A model tester found it independently behind windows, where it lasted a whole grace period: 600 of 1,000 results.

**Cause.** Two fixes met. An added caller [starts at its operator's time](added-operator-time.md), so that no store's time decreases, and a global table shares the operator of its readers. The [row history](row-of-a-timestamp.md) gave each write the time of its call. The old row thus counted from the operator's time on, and a record with an earlier timestamp, such as one of a lagging partition, read the version before it. An added table with a successor had the same bug.

**Fix.** A write has the record's time in its own input. That differs from the call's time only after a change of the operators.

**Tests.** `VersionChangeTest#recordBehindStreamTimeFindsTheOlderRowOfAnAddedTable`, and seed 20692 in `JobVersionSimulationTest`.

**Cost.** None.
