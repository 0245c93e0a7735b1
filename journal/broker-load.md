# Latency on busy brokers

## Problem

A quarter of the shape had a p99 of 720 ms against a target of 300, and [we did not know why](scale.md#a-quarter-of-the-shape).

It was reproduced on one machine: six brokers on 7 cores with replication factor 3, 12 workers, 154 partitions and 30,000
events/s gave 827 ms. That is the target deployment's ratio of broker cores to workers. Other work kept the machine at a load average of
60 to 114, and equal settings differed by up to 70% (347 and 595 ms), so only neighboring runs compare. These workers used
the first-tier compiler only. Every run with workers was checked.

## Cause

A transaction needs five replications in a row before the next can start: the addition of partitions, the batches, the
commit, the markers and the completion. A record waits for up to one such period and three more replications. Each takes
as long as the brokers' threads wait for a core, so the p99 follows the brokers' spare CPU time.

Fetches used that time, not transactions. In one profile, handlers of produce, marker and partition requests took 4%;
serving and sending fetches, and following leaders, took about two thirds.

- **Our fetcher made slow brokers slower.** It gave up its single fetch per commit when the response took over 15 ms, and
  then fetched every 25 ms from each broker. A worker sent about 270 requests a second for four or five commits.
- **Input was not on the output's brokers.** Tasks were grouped by the leaders of output and changelog, but Kafka assigns each
  topic anew, so a worker fetched from all brokers.
- **Producers and followers take whatever is left.** With no worker at all, a producer with `linger.ms=5` and the checker
  kept 7 cores busy (newly started brokers), and 1.5 with `linger.ms=100`. Four replica fetchers for each of five peers are
  20 loops per broker that never idle.

It was not a regression there: bd82b47 had 1,263 ms just before that 827, and 559 against 400 ms on the idle machine.

## Each change's gain

| Change | Machine | p99 before, ms | After | Requests/s per worker |
| --- | --- | --- | --- | --- |
| Not kept: one fetch per interval while Kafka is slow, and one when it is ready | Busy | 595 | 499 | 277 to 164 |
| Then standbys every 400 ms instead of 100, and heartbeats every 40 instead of 10 | Busy | 499 | 384 | 164 to 145 |
| **Kept: one fetch when Kafka is ready, and standbys every 400 ms** | Busy | 645, 537 | 393, 423, 408 | 275 to 107 |
| The same in the final code | Idle | 400, 408, 464 | 313, 339, 300 | 267 to 113 |
| `num.replica.fetchers=1` instead of 4 | Idle | 313, 339, 300 | 251 | |
| The input on the output's replicas | Idle | 251 | 219, 297, 256 | 127 to 92 |
| Those replicas on the next two brokers, before the fetcher's change | Busy | 347 | 272 | |
| `num.io.threads=8` instead of 16 | Busy | 429, 377 | 357 | |

- Aligned input showed no gain in latency with six brokers. It is recommended for its requests, which otherwise grow with the
  number of brokers.
- The prototypes [gained from four replica fetchers](transaction-writer.md) on brokers with 8 cores each. These had under two.
  The local cluster keeps four, with which all other figures were measured.
- Heartbeats are still read every 10 ms, because a later read is a later failover.
- A limit of 25 ms instead of 15 for a deferred fetch's processing changed nothing (399 against 383 and 402 ms).

## A task that just misses a commit

After a kill, tasks were verified between 1.1 and 1.35 s, but the last result came at 1.7 to 2.0 s. The first task to arrive
on a thread forced a commit, and one that followed some tens of milliseconds later waited for all five replications of it.
Now the commit waits for the tasks that are being acquired.

| Eight kills each on the busy machine | Steady p99, ms | Stall: median, worst | Hand-back: median, worst |
| --- | --- | --- | --- |
| Without the wait | 355 | 1.74 s, 1.88 s | 0.77 s, 1.05 s |
| For at most three commit latencies | 322 | 1.55 s, 1.90 s | 0.61 s, 0.71 s |

These are two consecutive runs, and the steady p99 shows that part of the difference is the machine's. The logs of the
worst kills showed that limit expiring just too early, so it is now six; that was not timed by itself. The price is one late
commit for the thread's other tasks, by the length of an acquisition: 60 to 190 ms here.

## Not built

Two transactional IDs per session, used in turn, would halve the period. They would also double the commits that saturated
brokers get, and a released worker fences only one ID per claim.

## Wrong guesses

- `CONCURRENT_TRANSACTIONS` was counted 7,000 times a second. The metric counts partitions; it was about four requests per
  commit, and their handler took 1% of a broker.
- Fewer requests were expected to lower the brokers' CPU use. It stayed above 90%, because the other clients then sent more.
  So the broker time per event could not be measured at this load.
