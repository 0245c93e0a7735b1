# Failure detection and the steps of a failover

**Problem.** The stall after a crash is the main figure, and a false verdict moves tasks for nothing. Workers can only talk through Kafka, so silence is the only evidence, and Kafka itself can be the silent party.

The figures here come from a 32-core machine that other work kept at a load average of 40 to 120. They compare options; [performance](../docs/performance.md) has the results.

## Steps

Four workers, 24 tasks, 5,000 events/s, SIGKILL, at the quietest moment (load average about 40):

| Step | ms after the kill | Floor |
| --- | --- | --- |
| Detected | 838 | the timeout minus half a heartbeat interval, on average |
| Placement written | 841 | |
| Claims started | 855 | one append and one fetch |
| Fenced, barrier read, running | 900 | three appends |
| Results visible | 1,068 | one commit and the catch-up |

Killing the coordinator adds one beacon round trip, 9 to 29 ms in four trials, because a deputy has the same verdict at the same time.

On three one-core workers with 50 million IDs and 25,000 events/s each, at a load average of 50, five kills took 86 to 159 ms from the placement to the last task running, and 129 to 243 ms to each new owner's first commit. With a memory budget of 130 MB for 60 million IDs, the slowest of four took 125 ms. A worker that already runs tasks has compiled code, so the second that slow virtual machines took was not reproduced, and nothing was changed for it.

## Detection

Detection is four fifths of the stall, and it stays. Over 3,290 heartbeats at a load average of 70, live workers' gaps were 200 ms at the median, 258 at p99, 490 at p99.9 and 584 at worst. A full collection on a one-core worker takes about 0.7 s of CPU. A timeout of 600 ms would save 0.4 s and leave no margin. A timeout that adapts to recent gaps fails at the first long pause, so it was not built.

When a worker's timeout expires, the reader sends an extra heartbeat instead of waiting for its next one, which saves half an interval on average.

Measuring silence against the reader's own heartbeats was not enough by itself:

- After an outage the reader can reconnect first. Each worker therefore gets the length of the outage again, up to three timeouts, once per silence so that an always slow log still detects failures.
- During an outage the beacon stops, so ordinary workers start to read heartbeats. Such a reader knew of no outage, and in 9 of 30 simulated seeds it failed the workers that reconnected later. The time until its first own heartbeat returns now counts as an outage: 0 of 60.

On real processes, two runs each paused every broker in turn for 15 s and then killed one. No worker was declared dead. In one run no task moved. In the other, one worker could not commit for a whole pause while the others could, and lost its tasks as designed; why it could not commit was not established.

## One fence per session

Spreading a worker's standbys widely means that each new owner fenced the same session, and a broker serves those fences one after another. Fencing one open transaction on 13 partitions, 20 alternating rounds:

| Concurrent fences | Until the last returns, ms (min, median, max) |
| --- | --- |
| 1 | 21, 24, 49 |
| 3 | 23, 46, 91 |
| 13 | 156, 254, 344 |

| Option | Consequence |
| --- | --- |
| Each owner fences | the above |
| The first owner to finish removes the session's claims on all tasks | the fences still compete, and the change is in the safety-critical lease |
| **The coordinator fences while it writes the placements, then writes the tombstones. Owners fence only if that takes over a timeout** | chosen. The protocol model already lets anyone remove the claim of a fenced session |

With 16 workers and 208 tasks, three alternating runs of three kills each, from placement to the last task running: median 829 ms (294 to over 1,684) before, 426 ms (216 to 1,324) after.

## Election

The coordinator is the author of the latest beacon, not the longest-lived member: only the readers of heartbeats know the members' ages, and a rule on the control topic needs no agreement about them. A beacon's write and read-back also prove that the new coordinator has seen every earlier placement.

One bug: a candidate that read a competitor's beacon stopped reading heartbeats, and then won with its own beacon, which was still in flight. It cost another timeout in 2 of 20 seeds, and in 0 of 200 after the fix.

## Not done

A sole worker's restart spends about 0.3 s between joining and placement on the busy machine, mostly in opening a consumer. Skipping the election when the beacon names only its own directory would save part of that, at the price of a second way to become coordinator.

## On one-core machines with 5 to 6 GB each

Six workers at 2,500 events/s each. Two machines were about half as fast as the rest. Each row is one series, with checked results.

**A timeout of 700 ms** gave no false failover in 11 minutes with 23 faults, but a worker that had just restarted was silent
for 689 ms. The stalls, 1.2 to 3.6 s, were no shorter, because other causes dominated. It stays at 1 s.

A profile of each second showed those causes. On the slow machines, merges took 35 to 55% of the samples during a failover,
the compilers up to 30%, and the task thread 12%: only new merges waited for a recovery, while queued ones went on. Also, the
filters of 5 GB just exceed their budget. Owners had priority, so each promotion read its filters again and copied those of
the standbys to truncate them, all into pages that cost 5 ms per MB at first use.

| Same schedule: five power losses and a cut-off | Stalls, s | Hand-backs over 0.7 s |
| --- | --- | --- |
| Before (the first four faults, with the profiler) | 1.8, 2.3, 2.2, 1.6 | 2.9, 2.2 |
| `MergePacer`: a running merge yields during a recovery | 1.9, 1.7, 4.5, 1.9, 1.8, 1.7 | 2.7, 1.9, 2.0 |
| Also equal filter shares in a slight shortage, and at most about 320 MiB per batch of handovers | 2.6, 1.4, 1.7, 1.7, 1.8, 1.7 | 0.8, 1.8 |

The pacer showed no gain by itself, and was later removed. The 4.5 s is a coordinator's power loss while
another worker was taking nine tasks within a second, which led to the limit on batches.

Lower priorities for the background threads need `-XX:ThreadPriorityPolicy=1`, so a library user would not get them, and a
starved thread would delay every safepoint.
