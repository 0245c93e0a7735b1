# Commit latency on a shared core

**Problem.** With `commit.interval.ms=5` the median wait was 35 ms against a floor of 10. At 400,000 events/s the p99 was 459 ms against about 130.

Each comparison below is **one run**, so it shows a direction at most.

## Short intervals

Below 50 ms a thread fetched every 25 ms, whatever the interval, and a producer waited a fixed 15 ms before it began its next transaction. Now every interval has one fetch for each commit, and the wait takes at most half of the time in which the producer is unused.

Both builds ran at once on a busy machine, with one broker and `commit.interval.ms=5`. The results were not checked.

| | p50 / p99 wait in two windows, ms | Cores |
| --- | --- | --- |
| 0.3.0 | 28 / 52, 27 / 51 | 0.43 |
| Now | 16 / 44, 15 / 38 | 0.65 |

At the default interval and 50,000 events/s, a limit of 25 instead of 15 ms in `FetchPolicy` halved the fetch thread's CPU time, from 0.032 to 0.016 cores.

## Background jobs

On a one-core worker, the half seconds in which the task thread waited longest for its core had 50 to 290 ms of flushes and merges, or 60 to 215 ms of compilation. A job now pauses from the end of a commit's fetch until its batches are sent.

Ten one-core workers processed 400,000 events/s in 128 partitions, with six brokers on an otherwise idle machine. The variants ran in this order on the same brokers, each for 30 s after 55 s of load. Every result was right.

| Variant | p50 / p99 wait, ms | Cores of all workers |
| --- | --- | --- |
| Pauses, on brokers that had just started | 196 / 695 | |
| No pauses | 143 / 607 | 4.27 |
| Pauses | 114 / 457 | 4.25 |
| Pauses, and compiler threads at nice 10 | 120 / 535 | 3.96 |

The brokers warm up during the series, which can explain the gain too.

**The p99 is unchanged from 0.3.0, and most of it is not processing.** In `CommitTrace`, a commit's processing has a p90 of 20 to 26 ms. Its produce phase has a median of 11 ms and a p90 of 120 to 200 ms, while a plain append takes 4 ms. The next section has the cause.

## Stalls of 200 ms in the produce phase

One worker at 40,000 events/s and three brokers reproduced it. The longest produce phase of nearly every 10 s was 200 ms above the median, which is TCP's
least retransmission timeout, and the brokers' sockets counted retransmissions. Kafka fixes their buffers at 64 to 100 KB, and a packet on loopback has 64 KB.

| Setting, one run each | Longest produce phase in each of the last four 10 s, ms |
| --- | --- |
| Kafka's defaults | 216, 213, 230, 239 |
| The brokers' `socket.receive.buffer.bytes=-1` | 215, 226, 217, 220 |
| **Also `socket.send.buffer.bytes=-1` and `replica.socket.receive.buffer.bytes=-1`** | **73, 57, 44, 55** |
| The worker's send buffer at 32 KiB | 212, 251, 505, 144, with a median of 103 instead of 12 |

So the stall is in the replication, where no client can avoid it. The local cluster sets all three, and the manual recommends them. On 160 machines they left R unchanged.

**Wrong guess:** the brokers' backoff after `CONCURRENT_TRANSACTIONS`. The worker has added the partitions before it produces, so the leader's request is answered without a write.

## The interval of 5 ms, checked

One worker, one broker, 13 partitions and 2,500 events/s without linger, on five cores of a busy machine. The builds alternated, each for 25 s after 50 s of load,
and all results were right. The figures are medians of each second's percentiles.

| | p50, ms | p99, ms | The worker's cores |
| --- | --- | --- | --- |
| 0.3.0 | 23, 25, 25 | 45, 50, 49 | 0.23, 0.27, 0.28 |
| 0.4.0 | 11, 14, 15 | 28, 36, 35 | 0.52, 0.46, 0.51 |

The targets of 15 and 40 ms are met, for twice the CPU time: there are twice as many commits. The period is 8 to 11 ms, because a fetch, an addition of
partitions, a produce and a commit request follow each other.

## Fixed cost

A worker at 2,500 events/s with 13 tasks and 13 standbys used 0.148 to 0.171 cores with a profiler attached, beside 0.121 to 0.132 for 0.3.0 on the same busy machine. The goal was half of 0.3.0. The commit thread grew from 0.017 to 0.025 cores, the task thread from 0.038 to 0.046, and the control thread from 0.009 to 0.013. The profile is flat: 29% is in C1 code, 18% in the kernel, and a request costs about 0.25 ms.

| Option | Outcome |
| --- | --- |
| Exclude the control plane from C2, and lower its threshold for the rest | The threads need a quarter less, but the compiler uses that for minutes |
| Scale all compile thresholds by 0.05 | No gain |
| Background and compiler threads at nice 10 | The worst second's p99 fell from 573 to 264 ms on one worker. Rejected, since a backlog would starve merges |
| Pipelined epoch lookups, evenly spread coordinators, polling only tasks with work | Not built |

## Saturated brokers

Ten one-core workers processed 400,000 events/s in 2,048 partitions, with six brokers on 14 cores of an otherwise idle machine. Both builds had the socket buffers above.
They alternated three times, each for 15 s after 40 s of load on new brokers. Two runs of 0.3.0 and one of 686aa994 reached the harness's timeout of 180 s, which
the others nearly did too, and have no figure and no verdict. All results of the others were right.

| | R, ms | p50, ms | p99, ms | Cores of the brokers |
| --- | --- | --- | --- | --- |
| 0.3.0 | 199 | 2,463 | 6,751 | 13.5 |
| 686aa994 | 234, 225 | 2,839, 2,679 | 11,551, 7,391 | 13.2, 13.4 |

**The target, half of 0.3.0's p50, is missed, and both runs were worse than 0.3.0's one.** The p50 is 12 R in all three. The brokers' CPU limits it: the input alone takes
12.4 of their cores, and a transaction of 205 tasks appends a batch and a marker to 410 partitions. One changelog partition for a group of tasks
would halve those appends, and lowered a probe's median by 40%. It changes the claims, the barrier and the stored format, and was not built.
