# The stall of a kill and of the return, at 40,000 events/s a core

**Problem.** A `kill -9` stalled for 0.55 to 0.97 s, and the worker's return for 0.76 to 0.9 s. The limit is 0.15 s, and the target 0.3 s for each. Nobody had traced that time.

## Result

**Both targets are missed.** In two series against 0.4.0, the median kill fell from 0.53 to 0.39 s and from 0.55 to 0.38 s. It was lower in five of the six pairs, but neither gain exceeds the range of 0.4.0. The median return fell from 0.72 to 0.47 s in the first series, and that did not repeat: 0.60 and 0.62 s. **The two worst returns, 2.3 and 3.1 s, both belong to the new builds.**

### First series

0.4.0 (2b0848c3) and 79e38adb alternated on an idle 32-core AMD EPYC, with the [earlier set-up](cost-of-0.4.1.md#kills-at-400000-eventss): ten one-core workers and 400,000 events/s. 79e38adb also has the shorter acquisition. No run was discarded, and all 339 million results were right.

| Run | Build | Kills, ms | Returns, ms | p50; p99, ms | Workers' cores | Brokers' cores | R, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 631, 766 | 780, 636 | 96; 209 | 4.4 | 8.1 | 3.5 | 5 |
| 1 | 79e38adb | 380, 475 | 405, 521 | 88; 159 | 3.5 | 6.6 | 3.0 | 3 |
| 2 | 0.4.0 | 515, 543 | 735, 695 | 90; 173 | 3.7 | 6.5 | 3.3 | 6 |
| 2 | 79e38adb | 276, 184 | 369, 415 | 87; 151 | 3.4 | 5.9 | 2.7 | 1 |
| 3 | 0.4.0 | 474, 195 | 515, 1,080 | 85; 152 | 3.3 | 5.9 | 2.9 | 1 |
| 3 | 79e38adb | 446, 395 | 561, **2,341** | 86; 162 | 3.4 | 6.4 | 2.9 | 6 |
| Median | 0.4.0 | 529 | 715 | 90; 173 | 3.7 | 6.5 | 3.3 | 5 |
| Median | 79e38adb | 388 | 468 | 87; 159 | 3.4 | 6.4 | 2.9 | 3 |

The [suspected cost](cost-of-0.4.1.md#conclusions) of 4.3 cores against 3.9 is absent here. 0.4.0 alone took 3.3 to 4.4, so it was probably the host's. The build that showed it was not run again. The logs of the return of 2.3 s were not kept, so its cause is unknown.

### Second series

The same benchmark ran on another such machine with eb05ce4b, which has the later corrections below. Its host was busier. No run was discarded, and all 339 million results were right.

| Run | Build | Kills, ms | Returns, ms | p50; p99, ms | Workers' cores | Brokers' cores | R, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 472, 708 | 1,629, 391 | 1,743; 3,343 | 6.4 | 9.9 | 6.9 | 102 |
| 1 | eb05ce4b | 306, 368 | 970, 545 | 88; 153 | 3.6 | 6.6 | 3.1 | 15 |
| 2 | 0.4.0 | 438, 627 | 724, 589 | 92; 185 | 4.2 | 7.2 | 3.0 | 273 |
| 2 | eb05ce4b | 440, 470 | 478, 648 | 94; 160 | 4.2 | 7.6 | 4.2 | 219 |
| 3 | 0.4.0 | 1,218, 316 | 417, 610 | 89; 154 | 3.7 | 7.0 | 3.0 | 53 |
| 3 | eb05ce4b | 327, 386 | 583, **3,097** | 94; 171 | 4.0 | 7.1 | 3.4 | 36 |
| Median | 0.4.0 | 550 | 600 | 92; 185 | 4.2 | 7.2 | 3.0 | 102 |
| Median | eb05ce4b | 377 | 616 | 94; 160 | 4.0 | 7.1 | 3.4 | 36 |

- **The wait of 3.1 s came 26 s after the restart,** in the last seconds of the load. Two workers that had not been killed reported `SLOW_DISK` within the next 4 s, with reads of 12 and 23 ms. All workers and brokers share one disk, so that suggests the disk rather than the return. No trace confirms it or shows what loaded the disk. The 2.3 s were also the last return of its series.
- **0.4.0 had more steal in every pair,** which favours the new build. Its first run had a backlog in the steady interval, and twice the usual R.
- When the load began, at once at the full rate, the new build's waits reached 2.1, 2.1 and 1.4 s. Those of 0.4.0 reached 3.2 and 2.1 s in its second and third run.

## Method of the traces

Four one-core workers had 52 tasks, standbys and 160,000 events/s of 3.6 million merchants with exponent 0.8. Three brokers, the load and the checker shared six cores of a busy machine, and R was 2.4 to 4.6 ms. Every 40 s a worker was killed, and it restarted after 12 s. A stall is the longest wait of any task in those 12 s, or in the 28 s after them. A successor gets up to six tasks here, against about three with ten workers.

Each thread's CPU time was sampled every 50 ms. That was aligned with the acquisitions' steps, the JVM's logs of compilations, classes and safepoints, each partition's waits, and `perf`. Every result of every run was checked and right.

## Where the time went

| Step of a kill, ms | Before | After, in the best run | Limit |
| --- | --- | --- | --- |
| The age of the victim's uncommitted input, and the markers | about 130 | about 130 | The commit interval and a commit |
| Until the successor starts | 50 to 130 | 29 to 68 | The kernel needs 30 to free the process's memory, before it closes the sockets |
| From there until the task is verified | 105 to 305 | 71 to 180 | 5 R |
| Until its first commit has ended | 220 to 470 | 125 to 288 | 8 R, and 8 ms for each task's input |

**The successor's core was saturated, and the task thread had 20 to 35% of it.** Linux shares a core equally among runnable threads. C2 took up to 38%, flushes and merges up to 20%, and the control and request threads 25%. Each step of an acquisition then waited 15 to 30 ms for a round of the task thread. The worst waits, 0.9 and 1.3 s, came 2 s after the acquisition: the thread kept falling behind while C2 and the deferred merges ran.

A returning worker's core is saturated for 20 s. Its tasks arrived in the last five of them, beside the same competitors, the first audits and Kafka's admin client.

## Changes

One run has three or four kills, and equal builds differ by up to 1.8 times. So a change's own gain is given in the CPU time that it removes, and the stalls for groups of changes.

| Change | Cause | Gain by itself |
| --- | --- | --- |
| Limits on C2's inlining | One recompilation took up to 0.5 s | C2's time in a worker's first 100 s: 4.7 s instead of 9.0, side by side, with a depth of 6. The launcher has 9. The steady task thread took 18.0% of a core instead of 18.3 |
| No early sweep of the code cache | Java 17 sweeps after 1.2 MB | 45 ms in one of nine traced acquisitions |
| `JobPacer`: jobs pause whenever the task thread works | They paused only around a deferred fetch, which an acquisition turned off | Not timed alone |
| Running tasks keep their deferred fetches during an acquisition | Periodic fetches take 5% of the core instead of 1.4, and smaller batches cost more | Not shown: first commits ended after 104 to 346 ms with it, and 82 to 289 without, in one run |
| `RetiredInputMonitor` opens its clients only if an input is retired | Every owner of task 0 loaded over 600 classes, 2 s after it had got that task | 0.5 s of CPU time, in one failover of four |
| Arriving tasks precede each step of another task | See above | Not timed alone |
| A busy owner's first audits are spread over the interval | Each decodes the changelog since the last audit | 14% of the task thread and 5% of the core in the request thread, while tasks return |
| A dry run's copy lasts 1 s instead of 0.25 | A run has a fixed cost of about 8 ms, so the warm-up ended before the compiler's thresholds | 213,000 to 335,000 records instead of 85,000 to 400,000 |
| The young generation has at most 12% of the heap | Pauses of 49 ms, and of 107 ms with exhausted survivor space | No young pause above 26 ms in the traced windows |
| An early commit for input that missed its own | After a pause of 100 ms it waited a further interval | 67 ms for that input, calculated |

| Build | Kills, ms | Returns, ms |
| --- | --- | --- |
| Before | 1,337, 576, 867 | 570, 509, 806 |
| The inlining limits | 450, 640, 569 | 508, 424, 1,054 |
| The first five rows | 400, 246, 420, 522 | 390, 493, 632, 648 |
| The first nine, and an acquisition with fewer round trips | 311, 401, 352, 319 | 240, 409, 394, 250 |
| All, while R was 4.6 ms instead of 2.4 | 649, 460, 634, 570 | 350, 429, 295, 306 |

In the last run the running tasks of a young successor waited longest, and its jobs were not paused. Its credit was probably exhausted, so jobs now keep a third of the time instead of half.

**Those runs overstate the gain.** They did not alternate, and the machine's other load fell meanwhile. Alternating runs without the JVM's logs came later, with R at 1.9 to 2.7 ms. They show no clear gain:

| Build, in this order | Kills, ms | Returns, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 437, 364, 399, 343 | 392, 233, 509, 545 | 152 |
| 79e38adb | 243, 437, 370, 273 | 254, 324, 259, 334 | 135 |
| The same without its JVM options | 388, 266, 387, 376 | 255, 256, 444, 313 | 158 |
| Before | 428, 242, 332, 391 | 252, 217, 335, 189 | 162 |
| 79e38adb | 374, 252, 326, 661 | 195, 348, 477, 414 | 146 |

So the changes seem to matter only where a core is slow enough to saturate.

**Cost.** A backlog from a new JVM took 11.1 and 7.2 µs for an event with the new options, and 11.4 and 8.5 without, side by side. That comparison missed a cost: another found 8 to 13%, because six byte helpers were no longer inlined. The launcher now forces those. The arriving tasks' priority also delayed replays after a restart, and now yields to them. Both corrections came after 79e38adb. A busy owner's first audit comes up to 24 s later, unless a write shows an election. A successor's running tasks wait for the arriving ones.

## Tests

The tests of the wiring came after the changes. Each test was seen to fail with each of these edits.

| Test | Edits |
| --- | --- |
| `DelayedAuditTest` | No delay; a delay for every owner; a delay in every step; no round after a write that shows an election |
| `JobPauseTest` | No pause; a pause that outlasts its step; a pause during a backlog; no limit; half of the time instead of a third |
| `JobPacerTest` | No limit; half of the time; a credit of 2 s |
| `CommitCycleTest` | No early commit; one during a backlog too; a pause that outlasts its acquisition |
| `TaskSchedulerTest` | No priority; no limit on it; no steps between the other tasks |
| `RestoreLimitsIT#workerWithoutARetiredInputOpensNoClientsForIt` | The monitor opens its clients first |

With a skewed simulated clock, jobs paused for 91% of the time. That clock steps back after a step with work, which a real one cannot, so `JobPauseTest` removes the skew.

No test covers the deferred fetches during an acquisition, `TaskLoop`'s report of arriving tasks to the scheduler, or the sizes of a dry run.

## What failed

| Attempt | Result |
| --- | --- |
| C2, G1's marking and the jobs at nice 10, and C1 at 3 | Kills stalled for 1.2, 3.8 and 10.5 s. A young JVM that has fallen behind needs C2 to catch up, and an unprivileged process cannot undo a `nice` |
| No uncommon traps (`PerMethodTrapLimit=0`) | C2 took 10.4 s instead of 9.0, and the task thread a tenth more |
| The first tier alone | The task thread took 35 to 40% of the core instead of 18 to 21 |
| `dontinline` for `StreamTimeOrder::runStep` | 10.7 and 7.1 µs against 11.1 and 7.2, which is within the noise. Not added |

A [priority for new owners](failover-timeline.md#changes) had failed before. That one shortened every round, and left the compilers and jobs their share of the core.

## What stands in the way

- **The victim's uncommitted input** is up to 130 ms old, and the kernel takes 30 ms. That leaves 140 ms of the target for the report, the acquisition and the first commit.
- **The compilers of a young successor** still take 30 to 110 of the first 350 ms. A reversible `nice` for that time needs `CAP_SYS_NICE` or `RLIMIT_NICE`, which containers lack by default. Not built.
- **A successor that also becomes the coordinator** loads about 150 classes, for 25 ms.
- **Detection took 217 ms in one kill.** The cause was not traced. A thread in `fsync` would keep a killed process's sockets open.
- **G1's marking cycle** takes 65 ms, and its remark pauses for 20 to 35 ms. That gave waits of 0.4 s without any move, which count as a return's stall.
