# Where a failover and a restart spend their time

**Problem.** At 400,000 events/s a kill stalled for 0.7 s on one machine and 0.9 to 1.1 s on 160, and a restart of all workers for 12 s and more. The audit's share had never been measured. Every run below checked all results.

## Timeline of a kill

Medians in ms, from the line `Task 3 acquired; steps in ms`. Each step is its own duration.

| Step | 160 machines, R = 43 ms: 0.3.0 | The same: cda71dce | Ten one-core workers at 40,000 events/s each: 45ffe102, four kills | Floor |
| --- | --- | --- | --- | --- |
| Kill to claim | | | 41 to 220 | the kernel closes a killed process's sockets only after it has freed its memory |
| Claim and fence | 239 | 231 | 35 to 87 | the victim's last markers, then 2 R |
| Barrier appended and read | 63 | 90 | 22 to 49 | R |
| Verification | 40 | 48 | 23 to 70 | one round trip |
| Until the first commit starts | 23 | 39 | 63 to 133 | the processing of the input that waited |
| First commit | 149 | 167 | 26 to 107 | 2 R |
| Longest wait | 900 | 1,100 | 737 to 1,147 | |
| Longest wait in a second without a fault | | about 1,000 | 531 to 703 | |

So the audit adds about 8 ms on separate machines. The acquisition is half of the stall; the rest is the age of the input that the victim had not committed, the detection and the markers. A stall of 40% of 0.71 s would be shorter than the longest steady wait, so that target depends on the commit cycle first.

At peak the new owner's only core is shared with its other tasks. A round of the task thread took 16 ms and more, and an acquisition needs about ten. Its first failover also loaded 250 classes, most of them lambdas.

## Changes

| Change | Gain by itself |
| --- | --- |
| **Removed:** until a new owner has caught up, rounds are short and its input has eight times the weight of the other tasks'. Its first audit waits as long (`experiments/recovery-priority`) | A loss. One build with and without it, alternately, on five one-core workers at 200,000 events/s: kills stalled for 812, 985 and 625 ms with it, and 516, 581 and 392 ms without. Returns took 441 to 1,098 ms, and 388 to 1,000 |
| A standby rehearses the audit's reads, and the fence's request to the leaders | A first failover loads 90 to 103 classes instead of 250 (single runs; about 70 of the 250 were a coordinator's). Not timed alone |
| A watcher waits at most 500 ms for a refutation. It had waited as long as its suspicion took, which is the whole outage if the worker failed with the control topic's leader | In the simulation, the worker is replaced under 0.6 s after an outage of 2.5 s, instead of 2.2 to 2.3 s. A worker that is cut off from its watcher and also slow to reconnect can now get a wrong verdict |

| Not built | Expected gain | Why not |
| --- | --- | --- |
| The barrier together with the fence, valid if no transactional batch follows it once the fence is acknowledged | About 110 of 1,100 ms at R = 43 ms | A barrier would no longer exclude later commits by itself. The checkers, the gap check, the tear check and the search for [lost decisions](lost-decision.md) rely on that. Not modelled |
| No search for a commit marker if the coordinator has had no election since the warm-up | One round trip | It adds state to the fence for 1% |
| Commits by replica group, so that a broker's failure stalls only the tasks with a replica there | Those tasks' stall | Not attempted. It changes which tasks share a transaction, and competes with spread coordinators |

## A restart is the compilers' time

One worker with 13 tasks on one core of a busy machine. At 2,500 events/s, the first 3 s were 30% compilers, 15% linking of lambdas, and 10% loading and initializing classes. The first commit came after 2.6 s, but the longest wait was 3.6 to 4.2 s: for another second, the cold code is slower than the input. At 35,000 events/s the compilers took 45% of the first 14 s, and the task thread 35%.

| At 30,000 events/s, two runs each | Longest wait, s |
| --- | --- |
| The script's options | 7.7, 8.6 |
| The optimizing compiler's thread at nice 10 | 5.8, 8.4 |
| Code without profiles while that compiler has a queue (`Tier3DelayOn=0`) | 7.9, 9.4 |
| Both | 7.9, 8.6 |
| The first tier only | 4.1, 4.3 |

So half of the stall is the price of the optimizing compiler: its own time, and the profiling code that feeds it. The first tier alone would meet the target, but it costs throughput for the life of the process. Java 17 cannot change tiers at run time, and an unprivileged process cannot undo a `nice`. **Both restart targets are missed**, and nothing was changed.

When all workers restart, the first one declares the others dead after 1 s, and also takes the tasks of its standbys. On 160 machines that gave 2,821 acquisitions of 2,048 tasks. A longer wait would delay every start after which a worker stays away, and was not tried.

## Against 0.3.0

Three alternating runs of `attest bench recovery --live-ids 100000 --rates 2500 --cores-per-worker 1`, each series on four to six cores, beside the runs at 200,000 events/s. This release still had the removed priority. Each kill is a first failover of workers that are seconds old, so the figures are far above the manual's.

| Longest wait, s | 0.3.0 | This release |
| --- | --- | --- |
| Kill | 0.38, 0.52, 0.50 | 0.45, 0.63, 0.59 |
| Pause | 0.66, 0.59, 0.75 | 0.72, 0.61, 0.78 |
| Restart without a standby, medians of four | 3.60, 2.65, 2.71 | 3.82, 3.92, 3.59 |
| All workers restarted | 2.67, 2.71, 2.61 | 3.01, 3.53, 4.32 |
| A broker and a worker paused | 8.24, 4.63, 4.58 | 7.44, 8.00, 7.44 |
| A plain producer meanwhile | 4.63, 3.50, 6.80 | 6.49, 4.37, 9.74 |

No row has improved, and kills and restarts are slower. How much of that was the priority is not measured. The zone's figures vary too much to show the shorter wait for a refutation.

## Wrong guesses

- That a new owner's tasks should outrank the others. The priority was merged before it was timed, and the acquisitions did not even get faster: their first commits ended after 217 to 559 ms instead of 189 to 228. The cause was not traced.
- That a fence of 340 ms in local runs was the client's first request to the leaders. It remained after the warm-up, and was 35 to 87 ms with brokers on their own cores. Its cause was not established; the broker was new and shared one core.
- That the first audit could be postponed with `max`. The monotonic clock can be negative, so in the simulation no audit ran at all.
