# Queues of transaction markers

## Problem

[Two transactional IDs](commit-cycle.md) shortened no wait at the full shape, and made the p99 worse. The medians of the
commit's phases did not explain it, so we sorted the workers by their own waits (f3d2ee0; R = 40 ms; p50 in ms).

| Worker | Longest wait in a typical second | Period | Produce | End | Markers |
| --- | --- | --- | --- | --- | --- |
| Fastest | 325 | 117 | 60 | 30 | 61 |
| Median | 457 | 165 | 69 | 41 | 85 |
| The slowest seven, who have the slowest 0.1% | 1,407 to 1,499 | 436 to 519 | 117 to 169 | 30 to 58 | 467 to 664 |

A plain `KafkaProducer` beside them, with one partition per transaction, had medians from 112 to 936 ms depending on its ID.

## Cause

`TransactionMarkerChannelManager.generateRequests` (4.2.2 and 4.4.0) turns whatever is queued into a request whenever its
thread wakes, also while the connection is busy. The requests then go out one at a time, and each waits for replication.
A broker counted 75 `WriteTxnMarkers` for 69 `EndTxn` a second: nothing is batched.

So each pair of a coordinator and a leader is a server for one transaction at a time, with a service time of about 1.7 R.
B brokers can complete at most B² / 1.7 R transactions a second, or 2,100 here, if each transaction has one leader. Random
IDs put 2.2 IDs on the average pair and up to seven on some. A second ID per session doubles those queues. It also
explains the peer's waits of seconds: each of its transactions has nearly all twelve leaders.

## Options

A discrete-event model of these queues reproduced the measured p50 (289 against 285 to 295 ms), but a lighter tail than
the real one (649 against 775 to 1,100 ms). Its p50 and p99, in ms:

| Policy | 160 workers, R = 40 | 1,000 workers, R = 25 |
| --- | --- | --- |
| One ID | 324, 615 | 314, 835 |
| Two, strictly in turn | 289, 649 | 598, 1,455 |
| Whichever is ready | 283, 578 | 527, 1,154 |
| **The same, pausing an ID for 2 or 4 times its queue delay** | 284, 590; 292, 644 | 319, 799; 292, 771 |
| Three IDs, pausing 4 times | 277, 610 | 332, 876 |
| Two, spread evenly over the coordinators | 262, 488 | 513, 986 |
| Two, replacing an ID that queues | 268, 514 | 659, 1,694 |

`MarkerPacer` pauses for three times the smoothed delay. It needs no agreement between workers, and also reacts to other
applications. An even spread gains most at 160 workers, but every move of a task would change it, and each new ID needs new
claims. Replacing IDs never settles when all pairs are full. Writing the markers ourselves needs a cluster-wide ACL.
[A later design](coordinator-balance.md) replaced the pauses, and spreads the IDs.

## Measured

One set of machines, single runs of 35 to 55 s, all results correct. The hosts got busier during these runs: in the last two,
one broker needed 168 ms for an append. Only neighboring rows compare.

| Setting | R | p50, p99, p99.9 in ms | Broker CPU per event, µs |
| --- | --- | --- | --- |
| f3d2ee0 | 44 | 295, 775, 1,000 | |
| `commit.interval.ms=200` | 41 | 295, 685, 930 | |
| f3d2ee0, brokers with huge pages | 40 | 285, 1,100, 1,500 | 114 |
| Replicas in four fixed groups of three brokers | 61 | 660, 3,350, 4,750 | 69 |
| Whichever ID is ready | 50 | 375, 1,800, 2,400 | 108 |
| The same with pauses | 49 | 360, 1,200, 1,800 | 109 |

With 1,000 workers, about seven of eight requests to begin a transaction were refused because its predecessor was still
queued. The first attempt now waits for half the known delay, and the interval grows by a quarter instead of an eighth.

In [the release's run](cluster-runs.md) the p50, p99 and p99.9 were 295, 745 and 1,000 ms at R = 48 ms, with 122 µs of broker
CPU per event. cf5b364 had 410, 1,400 and 1,800 ms at R = 40 ms on the same machines, with 111 µs.

## The floor

Fetching takes 0.4 R, producing 1.7 R, ending 1 R and unqueued markers about 1.5 R. That is 4.6 R with a period of zero,
so a p50 of 5 R is out of reach for Kafka's transactions with 26 partitions each. The plain producer's own median was 4.8 to 5.2 R.

## Wrong guesses

- **Fewer replica sets would shorten replication.** A follower has one fetcher thread per leader, and each fetch visits
  every partition that the pair shares, idle ones too. Fixed groups left two such threads per broker instead of eleven.
- **Brokers were bound by page-table misses,** because map lookups had 9% of their profile. Huge pages changed nothing.
- **More commits load the brokers.** Half as many were due at 200 ms, and R hardly moved: they had not kept 100 ms anyway.
