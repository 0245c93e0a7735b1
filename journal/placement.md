# The planner

**Problem.** Place 2,048 tasks and their standbys on up to 1,000 workers: evenly by load, on few brokers per worker, with few moves, and so that it ends. Prototype measurements that predate the product showed 3.7 times the commit rate when a worker's tasks lead on one or two brokers.

The planner is a pure function, edited in stages over a mutable draft: owners, surplus standbys, load, missing standbys, leaders, standby relocation. A model of workers in `PlannerPropertyTest` runs it under random events and requires that it stops, balanced (3,000 seeds once, 100 in the build).

## Incremental, not from scratch

An ideal assignment computed from scratch (sort by leader, cut into equal parts) shifts every boundary when one worker joins. It is used only for tasks that nobody has a copy of. Everything else is a local move that strictly lowers a potential, which is also the proof that it ends.

## Grouping by leader

[Keeping tasks grouped](grouping.md) has the later changes.

Model: 512 tasks, 40 workers, 6 brokers, leaders reshuffled at random, weights from 0.5 to 1.5.

| Swap rule | Moves | Workers above 2 brokers | Worst |
| --- | --- | --- | --- |
| Raise the sum of squared counts per worker and leader; never raise the sum of squared loads | 467 | 8 | 5 |
| **Lower the number of tasks outside a worker's two main leaders, then the above; loads may end within 5% of the mean** | 275 | 0 | 2 |

The first rule got stuck because a worker with one leader never accepts a second, although two are allowed, and because half of all swaps raise the squared loads a little. Both changes were made together. Scaling from 32 to 40 workers went from 126 moves to 98 (an exactly even share is 102).

## Wrong guesses

- **Standbys at once.** A task without a copy first got its owner and its standby in the same plan. Both rebuilt, the standby sometimes won and took over: 2,183 owner changes for 2,048 tasks. A standby now starts when the owner runs: 2,048.
- **Weights task by task.** A task's weight was published after 30 s of samples. On real processes the tasks crossed that line at different times, and one moved away and back within 530 ms. A new coordinator also balanced by count for 30 s. Now nothing is balanced during a coordinator's first 6 s of observation, and all weights start together.
- **Processed records as load.** After a restart of three workers, 11 of 24 tasks moved while they caught up, since a backlog looks like load. The weight now follows processed records plus input lag, which is the arrival rate: 5 moves in one rerun.
- **No balancing while the log is slow.** With 100 workers on an overloaded machine, 17 had started early and held all 512 tasks. Their overload slowed the log, which suspended balancing for 26 s. Then 358 warm moves completed in one second, releases took longer than their 5 s timeout, and live sessions were fenced. Now only a leader change suspends balancing, 32 handovers run at once, and the release timeout is 20 s.
- **A limit on successful selections bounds a plan.** Failed selections cost as much. With 1,000 workers one step of the coordinator took 799 ms of wall time on a busy machine, close to being declared dead by its deputies. Each stage now visits at most 64,000 workers from a varying start, and a move considers 8 receivers per leader: 277 ms of CPU time at worst, cold code included.

## 1,000 workers in simulation

`ManyWorkersTest` with `-Dattest.placement.workers=1000`: the production placement code on the simulated log, with model tasks that rebuild in 3 s. Times are virtual, CPU is real and excludes the Kafka client.

| | |
| --- | --- |
| All start within 3 s: every task running | 1.2 s after the last start |
| 100 start first, then 900: at most 3 tasks each, all standbys caught up | 11.4 s after the last start |
| The coordinator killed | 0.85 to 1.02 s |
| Coordinator CPU | 0.08 to 0.15 cores |

## 100 processes on one machine

256 tasks, 3 brokers, 150 events/s, at a load average of up to 185 on 32 cores; a single run, without a check of the results. No live worker was declared dead or fenced. The coordinator used 0.10 cores and another worker 0.07. The last task ran again 1.5 s after killing a worker or the coordinator, and 2.7 s after the first of ten kills that took 0.8 s in all. At the start, half of the placements timed out twice on the overloaded brokers and were planned again.

## A check on Kafka that fails on one worker

Its copies halt, and the coordinator leaves a halted task where it is, so those tasks stopped for good. `FailedCheckTest` has two simulated workers and covers both a local and a common failure.

| Option | Result |
| --- | --- |
| Report the copies as blocked, like a failing disk | Not tried: a common failure would keep every task off every worker for 5 minutes |
| Count the failure as a stall | Workers check up to 30 s apart, so in a common failure the first one lost its tasks |
| Also keep that stall below the progress timeout for one check interval | Nothing moved during a common failure, but after the repair the last worker to pass its check was evicted |
| Also evict nobody for half a timeout after most workers were stalled (adopted) | Both cases pass |
