# Three false positives of the simulation

**Found by** simulation campaigns.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 300005310 on 5803ec45 | `ExactlyOnce`: a position went back from 1614 to 1613 | Retention had deleted offset 1613, and the model moved its own position. The task's commit kept 1613 and had no output | The model accepts exactly the unchanged position (621cb2a3). `InvariantTest#modelAcceptsOnlyTheUnchangedPositionBelowATrimmedInput` |
| 400001174 on 6091e0f1 | `PlacementSettles`, with every copy in its expected phase | Simulated epochs run low after as few as 2 commits, and each rotation's claims counted as a change | A renewal is exempt only if its session has reached that limit. `InvariantTest#onlyARenewalAtTheEpochLimitIsNoPlacementChange` |
| 500000736 on ce286b94 | `EveryInputGetsItsResult`, with a `CLOCK_DISAGREEMENT` | Both workers' clocks were 60 days slow, and the input had a gap of over an hour. The task [must wait](fast-broker-clock.md), and nothing corrected the clocks | After half of a timeout, `ClockCorrection` corrects slow clocks, if a task reports that stall and an input's next record is over an hour ahead of its stream time |

Seed 300005172 on 5803ec45 (`HaltsOnlyOnDamage`) was a bug of the product: the [false lost marker](false-lost-marker.md).
