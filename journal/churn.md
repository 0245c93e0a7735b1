# New copies after an outage

**Problem.** On six one-core machines with 78 tasks of 200 MB, a power loss of all workers was followed by 50 s of moves to workers without a copy: about 10 rebuilds per worker, and a p99 of 400 to 1,000 ms. Standby counts ranged from 6 to 15.

## Causes

- A task reports an input lag of 0 until its first fetch returns. Its whole backlog then counted as arrivals, in the first samples of a new coordinator, which have full weight.
- Balancing, regrouping and standby relocation all resumed 6 s after the restart, and each move changed what the others preferred.
- A worker that returned after 20 s found its standbys being rebuilt elsewhere, and those rebuilds continued.
- Standbys went to whichever worker had restore budget, so a slow worker got few, and relocation then copied them again.

## Result

`OutageTest`: 13 tasks per worker, 6 brokers, rebuilds of 4 s (12 s on one worker), one worker returning 4 s late. New copies until 90 s after the return:

| Outage | Before, seed 1 | After, seed 1 | After, seeds 2 to 7 |
| --- | --- | --- | --- |
| 1 of 6 for 10 s | 0 | 0 | 0 |
| All 6 for 10 s | 14 | 0 | 0, 3, 3, 3, 1, 0 |
| 2 of 20 for 10 s | 0 | 0 | 2, 0, 0, 2, 0, 11 |
| 1 of 6 for 22 s | 16 | 0 | 0, 3, 0, 0, 0, 0 |

In the traced runs, the remaining optional copies were standby relocations after the delay. Of the 11, four were relocations; the rest were probably tasks that had lost both copies. The changes were measured together, and only in simulation.

## Decisions

- **`RecoveryTracker` widens the planner's scope in steps:** returns and new workers, then swaps between existing copies, then everything. The catch-up counts for at most 60 s, so an overloaded cluster is still balanced.
- **A new worker is one with fewer copies than its share of the tasks.** That needs no memory, so it survives a change of coordinator. A worker that joins during a catch-up runs 8 tasks after 12 s in six of seven seeds and after 33 s in one; before, seed 1 took 22 s.
- **Small copies are not delayed.**
- **A task whose known lag grows is measured at once.** Waiting for its catch-up left an overloaded task unweighed for 60 s instead of 6. The table above predates this rule.

| Choice of a standby, one slow worker of six | Relocations | Standbys per worker |
| --- | --- | --- |
| Restore budget first | 4 | |
| **Below its share first, then budget** | 0 | 10 to 14 |
| Budget ignored | 0 | 13 |

The last is exactly even, but every standby then waits for the slowest worker, and for ever if that never catches up.

## Wrong guess

**Returns cannot conflict with scale-out.** After a full restart every task has a former owner, so tasks that a new worker had just rebuilt went back, and it needed 32 to 54 s in five of six seeds. A task no longer returns from a new worker.

## On real machines

The fix was not enough there: faults in quick succession still led to new copies. See [scale.md](scale.md).
