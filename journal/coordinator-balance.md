# Even marker queues, and one period for the session

## Problem

At the full shape, workers are idle two thirds of the time, and the p99 is over 14 R, where R is one replicated append. Kafka has
[one marker queue](marker-queues.md) for each pair of a coordinator and a leader. Random transactional IDs put up to seven on a pair,
against a mean of 2.2. The slowest workers had produce times of 360 ms and commit requests of 60 ms: their leader was slow, not their
coordinator, so all twelve of its queues served slowly, and the fullest ones overflowed.

## The serial steps

| From an input's visibility to its result's | In R | Can it go? |
| --- | --- | --- |
| The wait for the next commit | half a period; a whole one for the p99 | See below |
| Fetch, process, encode | 0.5 | No replication |
| Produce: the leader asks the coordinator, then replicates | 1.6 | No. Under transaction version 2 a leader asks for each partition's first batch, even after an early addition |
| `EndTxn` | 1 | No. Sent before the batches are replicated, it can commit records that an election then loses |
| Markers | 1.5, and the queue | Only [without Kafka's transactions](direct-commit.md) |

That is 4.6 R, or 200 ms at R = 43 ms. An ID is busy for about 7 R: these steps, the completion and the next addition of partitions. So two
IDs give a period of 3.5 R, and **the floor is 6.3 R for the p50 and 8.1 R for the p99: 270 and 350 ms**, with constant times and empty
queues. But at that period the queues of twelve brokers are half full, and a shorter one fills them further. With 1,000 workers, seven share
a queue, so the period is at least 7 × 1.7 R = 510 ms, and the floor of the p99 is 710 ms.

## Options

A discrete-event model with twelve brokers, R = 43 ms and log-normal replication times gave these p50 and p99, in ms. Its first row
matches the quietest measured runs (300, and 600 to 760).

| Coordinators | Pacing | 160 workers | 1,000 workers |
| --- | --- | --- | --- |
| Random | Each ID pauses for 3 queue delays (0.3.0) | 334, 665 | 834, 2,062 |
| Even | The same | 317, 564 | 764, 1,436 |
| Even | None | 304, 491 | 1,258, 1,925 |
| Random | The session's period is 4 queue delays, up to 800 ms | 326, 611 | 697, 1,952 |
| Even | The same up to 600 ms | 304, 490 | 672, 1,190 |
| **Even** | **The same, and one queued transaction at a time above 100 ms** | **304, 490** | **629, 1,062** |
| Even | The period is 8 × (delay − R / 2), smoothed three times as fast | 305, 512 | 739, 1,446 |
| Both IDs on one coordinator | None | 299, 477 | 1,241, 1,846 |
| Even, three IDs in turn | Each pauses for 1 delay | 302, 484 | 1,564, 2,460 |
| Even, one ID | The same | 370, 610 | 593, 994 |
| Even; the fetch and the epoch lookup overlap the wait for the producer | The same | 304, 509, against 307, 504 | 1,030, 1,704 |

So no policy reaches 400 ms at this R. Overlapping more steps only moves the wait into the queues, and was not built.

**Who selects the coordinators.** The placement could, but it would need a new record, and every change would shift other workers. Instead
`CoordinatorBalancer` counts all sessions' IDs from the claims, which every worker reads anyway, and from the response to the epoch lookup. If
another random ID has clearly emptier queues, twice in a row, the session rotates to it. That needs no request, no format and no new commit step:
`producers.pml` already lets a rotation start at any time. It counts IDs and not delays, so it settles even when all queues are full.

On 160 machines, a rolling restart caused about 30 rotations in 10 s, mostly on cold workers. A session now waits 15 s after an acquisition.

**Leaders per worker.** The first load moved 1,093 of 2,048 tasks, and a transaction then had 1.3 leaders instead of 1.07. The planner now also swaps a
worker's only task of a leader along a chain of workers. In `PlannerTest` that lowers the mean from 1.19 to 1.14, with no more moves.

## Measured

Three brokers with delayed links and 60 sessions have the load per queue of 1,000 workers. The builds alternated on five cores of a busy
machine, which made R (here the commit request) vary, and every result was checked. Times are in ms.

| Pair | Before: R; p50, p99 | After | p99 in R, before and after |
| --- | --- | --- | --- |
| 1 | 50; 681, 1,631 | 76; 819, 1,847 | 33, 24 |
| 2 | 64; 775, 1,707 | 52; 583, 1,271 | 27, 24 |
| 3 | 105; 1,495, 3,167 | 87; 945, 2,035 | 30, 23 |
| Without the limit of one transaction | 99; 1,535, 2,959 | 89; 1,127, 2,063 | 30, 23 |
| The same | 68; 1,031, 2,287 | 73; 967, 1,959 | 34, 27 |

Ten sessions on those brokers showed no difference: 10.5 and 10.6 R before, and 10.9, 11.7 and 10.3 R after. Two IDs use two of three coordinators
in any case.

**On 160 machines the gain is within the noise.** The tail there follows the CPU time that the slowest broker loses to its host. These are single intervals:

| That broker's stolen time | 0.3.0: p50, p99 | Before | After |
| --- | --- | --- | --- |
| 25 to 27% | 356, 1,109 | 376, 1,435 | 319, about 1,000; 312, 830 |
| 41 to 44% | | 370, 1,236 | 397, 2,108 |

Most transactions have a replica on any one broker, so no choice of coordinators avoids it. [A later design](slow-broker.md) also separates its tasks.
