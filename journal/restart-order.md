# The order of a restart's work

**Problem.** After a restart of 160 one-core workers, half of the 2,048 tasks had committed after 12 s, 90% after 18 s, and the last after 26 s. The workers were 90% busy throughout, so the stall is CPU time. This continues [start-up.md](start-up.md) and [failover-timeline.md](failover-timeline.md).

## Where it goes

Three workers with 13 tasks and 13 standbys each, one core each, 2,500 events/s each. Twelve profiles of the first 5 s, with 3.3 s of CPU time each:

| Part | Share |
| --- | --- |
| First-tier compiler; optimizing compiler | 26%; 4% |
| Task thread: replay of owners; of standbys; processing; opening the copies; the rest | 5%; 2%; 4%; 2%; 8% |
| Kafka's connections | 17% |
| Control thread | 8% |
| Main thread | 6% |
| TLS key and handshakes | 5% |

No method has more than 3%. Linking lambdas is 9% of all threads together.

On the 160 machines, which are two to three times slower, the same run also showed:

- The peer port opened 2 s after the join, in the middle of the acquisitions. The ring of watchers changed with every join, so handshakes took 6% of the core.
- Workers had 38 to 56 copies, and opened them all before the first acquisition.
- The coordinator placed 1,470 tasks 1 s after the median worker had joined, 470 after 3 s and 108 after 5.5 s. One late worker was a third idle for 2 s, waiting for it.

## Changes

Local figures are the median time from the launch until each worker's last task has committed, in five alternating restarts of the three workers above. The machine's load average was 70 to 150, and identical runs differed by up to 1.6 times. Results were timed, not checked.

| Change | Gain by itself |
| --- | --- |
| **No profiling code** until the owned tasks have caught up | 3.24 s against 3.79 s, and faster in four of five pairs. The first tier alone, which is the bound, gave 2.62 s. [A single worker's checked stall](failures-at-peak.md) showed no gain |
| Standbys and the peer port wait as long | None locally (3.61 against 3.36 s), where the port opens after the acquisitions anyway. Kept for the handshakes of a large cluster |
| Retained copies wait too, and are then opened within the standbys' share of the thread | Not timed alone |
| A worker writes the placements of its directory's tasks | Not timed alone. It cannot gain on one machine, where the coordinator needs 0.2 s |
| All together, against 0.3.0 | 3.36 s against 3.83 s; the slowest worker 3.90 against 3.96 s |

| Restart of 160 workers: 50%, 90% and all tasks have committed, s | Runs |
| --- | --- |
| 0.3.0 | 14.0, 18.4, 31.0 |
| Before, on the same machines | 12.4, 18.6, 26.4 |
| Before, on other machines | 14.2, 17.7, 28.0; 12.5, 16.3, 33.7 |
| After, on those | 10.1, 14.7, **43.5** |

That run's tail was one machine, which needed 12 s to join. The priority expired after 15 s, and the worker then opened 143 retained copies in one round of the task thread. The timeout now restarts whenever another task runs, and the opening is paced. [failures-at-peak.md](failures-at-peak.md) has the checked stalls.

### Profiling code

HotSpot's first tier emits code that counts branches and types for the optimizing compiler. That code is slower to compile and to run, and a restart ends before the optimizing compiler has used it. While that compiler's queue exceeds `Tier3DelayOn`, HotSpot emits code with call counters only, and recompiles it later.

| Option | Finding |
| --- | --- |
| `-XX:TieredStopAtLevel=1` | The best restart, but no optimized code for the life of the process |
| `Tier3DelayOn=0` | [No gain](failover-timeline.md#a-restart-is-the-compilers-time): the queue is mostly empty, and the option refuses negative values |
| A compiler directive that is removed later | Not run. An excluded method stays excluded |
| The WhiteBox API | Not run. It needs a class on the boot class path |
| **Write -1 into both limits, and restore them** | Chosen, for `attest payments` only. The addresses come from the tables that HotSpot exports for debuggers. It works on Java 17 and 25, and does nothing if a name or a type differs |

## A rolling restart

A zone of 16 workers got SIGTERM every 10 s, whether or not the previous one was ready. Each task moves twice, so 4,000 acquisitions are the minimum.

| In the first half of one run | Median | 90% | Worst |
| --- | --- | --- | --- |
| A task's longest wait in 4 s without a fault | 0.52 s | 0.68 s | 1.3 s |
| A move to a worker that is over a minute old (748) | 0.89 s | 1.5 s | 4.2 s |
| A move to one that is under 15 s old (302) | 0.95 s | 1.6 to 2.1 s | 2.5 s |

So at 2,500 events/s a cold receiver costs little. The claim's 0.5 s is mostly no stall, because the owner runs until its last transaction. From then on, the medians were: that transaction 170 ms, the tombstone about 75, the barrier 60, the verification 20, processing 30, the first commit 170 and its markers 130. That is two commits more than a steady wait. Only a barrier that does not wait for the tombstone would shorten it, by about 70 ms; it was not modelled.

The run's 44 s came from one receiver that lost 20 to 70% of its CPU time to its host. As it ran no task, it was the first choice for new copies, and stopping owners then gave it all their tasks at once.

| Change | Cause |
| --- | --- |
| A lagging worker gets no task from one that is not, unless a stopping owner has no other | The wait for a lagging receiver ended after 30 s, and did not apply to stopping owners |
| A stopping owner's batch at most doubles the receiver's load | A lag shows only after a second |
| New copies avoid starting workers | Their load was zero |
| A stopping owner waits at most 5 s for a warm-up | See below |

With the first three, a run on other machines had longest waits by task of 3.0, 6.0 and 15 s (median, 90%, worst), against 1.9, 4.6 and 44 s. **Its middle was worse.** Each zone waited for the previous one's warm-up, so an exit took 17 s, and three zones were down or cold at once. An append to the control topic also took 150 ms when quiet and 330 to 600 ms in the roll, against 40 ms for a barrier. One broker lost 40% of its CPU time; that it had a replica of that partition was not verified.

## Late markers

With 1,000 workers on overloaded brokers, the audit sent 994 `ListTransactions` requests a second. A round that lacks a marker after 0.5 to 1.5 s reads all its transactions, and then asks for their coordinators. A periodic round now waits up to 8 s for markers. In `OutputAuditTest`, with markers that are up to 2 s late, a task then reads no batch. The large run was not repeated for this change alone.

## Not built

| Option | Expected gain | Why not |
| --- | --- | --- |
| Lambdas compiled to classes in the build | 5% | A bytecode step for little |
| One copy of the metadata for all of a worker's connections | 6 to 12% with 2,048 partitions | It changes every client |
| Jetty and the metrics after the resumption | 7% with `--http-port` | The probes and metrics would be missing during the stall |
| Owners checkpoint twice as often as standbys | 4% | Below the noise, and it adds merges |
| A speed probe without a spin | Up to 10% of a core for each lagging worker on an overcommitted host | The run queue's wait does not show steal time or a stopped process |

## Wrong guesses

- That 0.4.0 restarted half as fast as 0.3.0 at the full shape. On the same machines it did not; the earlier runs had differed in their hosts' load.
- That the coordinator's start dominated. It was about a tenth.
- That waiting for the receiver is free for a stopping worker.
