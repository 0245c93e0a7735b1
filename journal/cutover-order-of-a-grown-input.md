# A cut-over refused a correct backup of a grown input

It was a documented limit. After a growth, a merchant's payments can be in two partitions of one task. The old application had processed them as they arrived, but the replay merged them by timestamp. The totals in between, or which of two equal IDs was accepted, then differed from the old results.

| Option | Outcome |
| --- | --- |
| Commit the order, as `attest recover` does | A cut-over reaches its tasks only through the import topic, so that needs a new entry and a new method of `Handover` |
| Admit each run of one partition in a step of its own | A step costs a commit, and partitions alternate with almost every payment |
| **Start a step only where a merchant's order would change** | Chosen. It needs no new format |

**Fix.** `OrderedReplay` reads the old results, and admits the payments in such steps. It does so while it follows an application's group too.

**Test.** `RestoreSimulationTest.replayOfAGrownInputFollowsTheOrderOfTheResults`.

**Cost.** One more read of the old results for a grown input, and one commit for each step of the task with the most. **Remainder.** Different merchants are still merged by timestamp, so a reuse within moments of its ID's expiry can be decided otherwise. The comparison refuses that. An output with another partition count than there are tasks shows no order.
