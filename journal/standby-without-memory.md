# A standby without free memory did not overtake its owner

**Found by** `SimulationTest`, whose seed 72 failed `PlacementSettles` after unrelated changes had shifted its schedule. Its workers have 32 KiB of memory and up to 300 ms for each background job. Two standbys needed 400 s to catch up, and no result was wrong.

**Cause.** While the memtables' pool is full, a store accepts one commit and then waits for its flush. That holds for owner and standby alike, so both advance one commit for each flush. The [growing limit of a standby](truncation-passed-standby.md) does not apply then.

**Method.** Seed 72, and its scenario with 15 other seeds. Nine of those 16 runs have a long catch-up. The table has the virtual seconds until their last standby had caught up.

| Option | Mean | Worst | Failed |
| --- | --- | --- | --- |
| Unchanged | 242 | 482 | 2 |
| A second transfer once the lag has doubled | not recorded | | 3 |
| No shortened checkpoint interval while another checkpoint runs | 235 | 432 | 2 |
| That, and four times the replay limit | 239 | 393 | 0 |
| Two commits in a standby's flush | 230 | 424 | 0 |
| **Four commits** | **152** | **271** | 0 |
| Four, while the pool is below twice its limit of 8 KiB | 213 | 406 | 1 |
| Four, below three times that limit | 174 | 303 | 1 |

Four times the replay limit, and two commits, would have passed the test, but only by drawing again: their means hardly moved.

**Fix.** A standby that has no flush running accepts up to four commits, while the pool is less than half, or 1 MiB, above its limit.

**Wrong guesses.** That the new retries of bad records, or the probe for added partitions, had caused it: the seed failed without either. That a second transfer would help: it did not, probably because the simulation corrupts one in 30 responses, and a transfer pauses the replay.

**Tests.** `SimulationTest`, unchanged, and `CheckpointPolicyTest#standbyWithoutFreeMemoryJoinsFourCommitsInAFlush`.

**Cost.** Memtables can exceed their quarter of the budget by half. Nothing was timed on real disks. Of 2,177 new seeds on 0898d20a, 7200618 failed `PlacementSettles` for [another reason](transfer-of-small-files.md). A corrupt transfer still discards all its files, and still pauses the replay without a timeout.

**Model review.** No fault found. The exception only removes backpressure, so it cannot stall a task, and it ends after four commits, with a running flush, or with the role. A standby that is promoted in mid-batch is backpressured at once, and its checkpoint is then due by the same rule as any owner's. The slack is checked before a commit, so each standby can exceed it by one commit, as it could exceed the limit before.
