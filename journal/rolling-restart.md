# A rolling restart that is faster than a restart

**Problem.** With 160 workers and SIGTERM to a zone every 10 s, the worst task [waited 41 s](where-the-time-goes.md), stops took up to 62 s, and 123 copies were transferred. A model tester reproduced the copies with ten workers and signals 1.5 s apart: 326 new copies of 128 tasks, and up to 53 tasks on one worker. The limit is about 0.5 s, a planned move. No copy is needed, because every disk returns.

## Causes

1. A stopping owner built a new copy whenever its standby was stopping, restarting or lagging. The builder was often the next to stop. Copies delayed the exits, so more workers were stopping at once.
2. A stopping worker counted as gone 20 s after its *signal*, as soon as it had no task. After a long stop, all its copies were replaced while it restarted.
3. Stopping workers took no task, so the few restarted ones got all tasks and all copies, on cold JVMs.
4. Such a worker fell behind, and was [degraded on trial](slow-workers-without-a-cause.md) for two minutes. That caused further copies.

## Options

A task has two disks. If both restart within seconds, one of three things must give.

| Option | Cost | |
| --- | --- | --- |
| Build a third copy | The feedback loop above | 0.4.0 |
| Exit anyway, and resume | The task waits for a whole restart. The tester's rolls with SIGKILL, which behave so, had waits of 10 to 20 s | Not built |
| **Exit one after another** | Later stops take longer, but process their input meanwhile | Chosen |

`StopOrder` has [the rules](../attest-runtime/design/placement.md#stops). These details came from thinking through how they fail, or from runs:

| Detail | Without it |
| --- | --- |
| An earlier stop may hand a task to a later one | Two stopping workers wait for each other |
| A stop that must wait keeps all its tasks | Each task ends up on the first of its disks to restart, so the coldest worker runs twice its share |
| Heartbeats carry the stop's duration | A new coordinator sees all stops begin at once, and the coordinator changes often in a roll |
| They also carry the rest of its timeout | The coordinator would have to repeat the worker's rule. A worker of 0.4.0 reports neither, so its stop waits at most 20 s |
| One worker that does not return ends the waits of all | A scale-down takes 20 s for each worker |
| Simultaneous stops of small copies do not wait | `PeakFailureTest` expects four of six workers to leave within 10 s |
| A stopping standby takes over from a failed owner | Without the peer network, the task would be rebuilt beside a caught-up copy |
| A degraded worker stops first, and may use a stopping standby | The first version let it build copies. With workers that got 15 to 28% of a core, the tester's roll still had 79 |

## The receiver's first seconds

Four workers with a core each, 52 tasks, 10,000 events/s, one broker, and signals 3 s apart. A worker needs about 5 s to return. Three values are the median, the 90% and the worst of each task's longest wait, in seconds. The machine's load average was 30 to 160.

Without copies, the median task was fine, but the worst still waited 1 to 2 s. A new JVM's core is full for its first 8 s: the task thread gets a third, and the compilers as much. Its first task also cancelled its warm-up, because the owner's stop was older than the 5 s for which it waited. [Three rules](../experiments/rolling-restart/README.md) alternated in one run, with even keys:

| A stopping owner also waits while the receiver | Three rolls | Last exit, s |
| --- | --- | --- |
| (nothing) | 0.57, 0.74, 0.85; 0.36, 0.78, 0.83; 0.41, 0.77, 0.91 | 10 to 13 |
| is 256 records behind | 0.42, 0.73, 0.96; 0.44, 0.75, 0.84; 0.48, 0.98, 1.18 | 9 to 13 |
| is that far behind, or acquires a quarter of its load | 0.43, 0.59, 0.71; 0.52, 0.85, 0.93; 0.49, 0.84, 1.37 | 11 to 16 |
| is that far behind, or **warms up** | 0.55, 0.59, 0.66; 0.40, 0.55, 0.60; 0.45, 0.52, 0.58 | 17 to 20 |

Only the wait for the warm-up was kept. It [had been harmful](restart-order.md#a-rolling-restart) while a long stop caused copies. It ends 45 s into a stop, so that a long queue stays within a grace period.

## Results

The same shape. The builds ran one after the other.

| Build | Keys | New copies | Most tasks on a worker | Waits of three rolls |
| --- | --- | --- | --- | --- |
| Before | Zipf 0.8 | 37, 13, 3 | 33 to 38 | 1.42, 2.09, 2.49; 1.23, 1.61, 1.96; 1.76, 2.84, 3.48 |
| The order of stops | Even | 0 | 24 | 0.48, 2.01, 2.21; 0.42, 1.18, 1.81; 0.42, 1.11, 1.13 |
| With [paced merges](stall-at-full-rate.md) and a cheaper start | Even | 0 | 23 | The first row of the previous table |
| With the wait for the warm-up | Zipf 0.8 | 0 | 23 | 0.43, 0.55, 0.63; 0.40, 0.55, 0.57; 0.44, 0.54, 0.56 |

The last run's longest steady wait was 0.28 s, and its 1,679,380 results were right. The other runs were not checked. **So the copies and the uneven load explain the typical task's wait, and the cold JVM the worst one's.**

The tester's roll of ten workers at 100,000 events/s, on cores that other programs used too, had 20 new copies instead of 326, at most 26 tasks on a worker, and waits of 1.6, 2.6 and 8.2 s (one run). Two of its workers got a fifth of a core and were degraded, and some transfers had begun before the roll.

| 160 machines, a zone every 10 s; one run each | State of a worker | Transfers | Waits | Stops, s |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2.3 GB | 123 | 3.7, 13, 41 | 16, 32, 62 |
| 799a9790, on other machines | 5.9 GB | 3, and 1 new copy | 1.4, 3.0, 8.7 | 22, 64, 93 |

All 243,909,367 results of the second run were right. Its longest steady wait was 1.6 s, so 90% of the tasks met the target of twice that.

`FastRollingRestartTest` with 160 workers, 2,048 tasks, ten zones and restarts of 10 to 16 s has no new copy, no fence and at most 20 tasks on a worker. Stops take 21 s on average, and at most 49 s. Its workers have no CPU cost, so it says nothing about waits.

## Costs

- **Exits.** The k-th stop in a queue takes about k times the difference between a restart and the interval of the signals. Without zones, the workers of one step share tasks too: 40 simulated workers then needed up to 115 s. A worker that gets SIGKILL meanwhile fails over as usual.
- **A scale-down** waits 20 s once, before it copies a task whose standby has left. During that time the task has one copy.
- **The upgrade from 0.4.0** behaves as before while the coordinator is old: 46 new copies and waits of 1.51, 1.82 and 2.07 s in the shape above, with all 584,494 results right. A new worker could take the role by force, but a canary would then place every task.
- If every worker is stopping at the same moment, that cannot be told from a stop of the application. All exit, and tasks wait for the restart.

**Tests.** `FastRollingRestartTest`, `PlannerTest`, `PlannerPropertyTest` and `UndetectedSlowWorkerTest`.

## A crash loop prolonged a stuck stop

**Found** by a model reviewer who read the change. A queued stop must outlast the 30 s timeout, so the first version restarted it whenever any worker joined or exited. One worker in a crash loop then kept a stop whose copies did not advance alive without a bound.

**Fix.** `RollProgress` takes the disks that the placements name when the stop begins, and counts the first exit and the first start of each. A roll restarts each disk once, so all its events still count. A crash loop restarts the timeout at most twice.

| Rejected | Why |
| --- | --- |
| Count only earlier stops and their returns | A stop reads heartbeats from its tenth second on, so it sees returns without their exits. It would also change the roll that was measured |
| Count each disk once, whether placed or not | A loop with a new disk each time has no bound |
| A fixed limit on the stop | The length of a healthy queue depends on the number of workers |

**Cost.** In a roll that replaces the disks, only the exits and the new copies restart the timeout. As in 0.4.0, a crash-looping worker that advances a copy of the stopping worker's tasks in each life still restarts it.

**Test.** `GracefulStopTest#crashLoopDoesNotProlongAStuckStop`, with the same disk or a new one, and with kills or announced exits. All four cases failed before. `FastRollingRestartTest` prints the same figures with and without the fix. The fix was not run on real processes.

## What stands in the way

The two longest waits on the 160 machines:

- **8.0 s: a new JVM on a full core.** The worker had no idle time 25 s after its launch, and lost 14% to its host. Its task thread got 17% of the core. Its warm-up ended by timeout after 96 records, and the first commits of its next tasks took up to 4.9 s. No report shows that a worker is saturated before it has tasks. A rule on idle time would need a new field, and would lengthen stops that already took 93 s.
- **7.3 s: a wrong verdict.** A stopping worker without idle time sent no heartbeat for 1 s, just after the standby of one of its tasks had exited. That task waited for the standby's restart. The roll had four such verdicts. A stop reads all heartbeats from its tenth second on; whether that delays its own was not measured.

## Related measurements

| Question | Finding |
| --- | --- |
| Has a killed zone a tail of its own? | Not in a simulation of 160 workers with the peer network: all tasks ran after 40 ms, without acquisition time. After a power loss they took 0.36 s in one zone and 1.0 s in another, probably because a worker's first watcher can be in its own zone. The 6.5 s on real machines remain untraced |
| Does a plan cost more with 1,000 workers? | No. For 2,048 tasks, a steady plan took 11 ms of CPU time with 1,000 workers and 14 ms with 160, twice a second. A first start writes 4,096 placements with either. The full simulation of 1,000 workers did not finish on the loaded machine |
| Do slow syncs delay tasks that do not move? | With 150 ms for each, they waited 0.2 and 0.6 s, and 0.7 s with 450 ms. The [3.2 s](reproduction-scripts.md) did not repeat |

