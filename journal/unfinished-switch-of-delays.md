# A roll-up lost results after a version that ended before its switch of delays

**Found by** the [version campaign](version-campaign.md), in 1 of about 3,000 seeds (31023), once its grace periods reached 45 s. The first version ran for 8 s under many crashes, and the second shortened a grace period. The roll-up behind a topic lacked its first two windows.

**Cause.** At a [switch](switch-of-delays.md), each task took the former delays from its own state. A task that had not ended the previous switch had a delay of 0 for the roll-up. The migration still held the first windows for their former grace period, so the roll-up closed before their results came.

**Fix.** A task records the declared delays when it begins a switch, and reports each store's longest. All tasks use the highest of all reports as the former delay. A store that no earlier version has used in a task counts only with its declared delay.

| Considered | Why not |
| --- | --- |
| Only record the declared delays | A task that has never run the former version has no record, and must still wait for the others' results |
| Hold every step of such a task until the release | Its results would be late for the steps of other tasks |
| Skip the migration's delay for an empty store | Such a task might then not switch at all, while the others do |

**Tests.** `AddedStepsTest#rollUpLosesNothingIfAVersionEndsBeforeItsSwitchOfDelays` and `#rollUpLosesNothingAfterAVersionThatNoTaskHasRun`.

**Cost.** One entry in each time report for each store with a handler, in jobs that have had a switch.
