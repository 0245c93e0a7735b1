# A retry in another partition overtook the lookback

**Found by** an independent model tester, on real brokers and without a fault. With `--start-from end`, 15 of 200 retries of earlier payments were accepted again, if the task read several partitions of the input.

**Cause.** Each partition had its own lookback, and the partitions were merged by timestamp alone. A retry keeps its event time, and a growth had moved its merchant to another partition. It went first whenever a record with a later timestamp preceded its original. Outside a lookback, that only swaps which of the two is accepted.

**Fix.** In `MergeGroup`, a record from the start on follows the lookback of every partition of its topic. A replay keeps its recorded order.

**Test.** `StartPositionTest#retryInAnAddedPartitionFollowsTheLookback`, with a growth before and after the start is fixed.

**Cost.** One test of an empty list for each selected record. Other topics are still merged by timestamp, so an added input's lookback holds no more of them than before.
