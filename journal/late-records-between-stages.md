# Records were late between stages

Found by an independent model tester who attacked the [barrier for windows](late-repartitioned-records.md), mostly after a worker's outage.

| Case | Cause | State | Test |
| --- | --- | --- | --- |
| One task with two stages: 110 of 140 records late | The barrier was off for a single source partition | Fixed: stages count as sources | `StageTimeTest#secondStageOfASingleTaskIsNotLate` |
| After a gap, 100 of 100 handlers missed live pairs of a set | The set expired by the latest record before the barrier had passed | Fixed: its floor follows stream time | `StageTimeTest#handlerFindsThePairsOfItsTimeAfterAGap` |
| A window's handler feeds windows behind another stage: 37 to 49% dropped | One barrier closes both levels | Open | `StageWithTimersTest` |
| `deduplicate` behind a stage: 322 results for 200 IDs | Entries expire by the fastest source task's time | Open | `StageWithTimersTest` |

The barrier compares offsets. The first open case needs each task to know the other tasks' stream times, and the second needs expiry to wait for the barrier without making answers depend on when it passes. Neither has been tried.
