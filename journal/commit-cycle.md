# Two transactional IDs in turn

## Problem

On 160 workers and 12 brokers the steady wait had a p50 of 235 ms and a p99 of 480 ms, while one replicated append (R)
took 32 ms. One transactional ID needs five replications in a row: add partitions, produce, end, markers, completion. A
newly acquired task waited for the thread's current transaction, or the thread waited for the task. Every 32,000 commits
all tasks were acquired again.

## Roofline

F is the time to fetch, process and encode. A record waits half a period on average, then F, then three replications:
produce, end and markers. The longest ordinary wait has a whole period. The figures assume R = 32 ms, F = 20 ms, and that
each step takes one R.

| Design | Period | Mean wait | Longest |
| --- | --- | --- | --- |
| One ID | 5 R + F = 180 ms | 5.5 R + 1.5 F = 206 ms | 296 ms |
| Two IDs | the largest of 100 ms, 2 R + F and (5 R + F) / 2 = 100 ms | at least 4.25 R + 1.25 F; here 166 ms | 216 ms |
| Any number of IDs | the larger of 100 ms and 2 R + F | at least 4 R + 1.5 F; here 166 ms | 216 ms |
| Any design on Kafka's transactions | 0 | 3 R + F = 116 ms | |

## Options

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| When is transaction n+1 sealed? | After n is confirmed, so it cannot commit without n | After n's batches are acknowledged. That needs a second sealed layer in every store, and two IDs limit the period first |
| How does a claim name the IDs? | The session ID ends in their count | A tagged field. Every caller of a fence, and every tool, would need the claim |
| An arriving task | A third, spare ID | The idle one of the two. On slow brokers neither is idle, and taking one doubles the other tasks' period |
| Adding an arriving task's partitions during its acquisition | No; the spare only connects | It saves one R, but a partition that accepts no marker would then block the session's fence |
| Fast brokers | Always in turn: the requests per commit are the same | One ID until it is late. Each change of mode leaves an early transaction to commit empty |
| Quota | The IDs share one throttle | One each: the second would send while the first is muted |
| Rotation | New IDs under renewed claims | Kafka's own change of producer ID loses the outcome that a marker's repair needs |

## The model

The first plan for a rotation was: read the new claim back while the old one is live and no claim lies between. That is
not enough (`NO_COMMIT_AFTER_RENEWAL`). A rival can fence, run and release while its tombstone for the old claim is lost;
the control topic then shows nothing of it. So the session also commits once more on its old IDs.

`producers.pml` holds for two IDs and three transactions (2.6 million states), and fails without each of ten rules. It
also holds for the three IDs that a session has, with three transactions: 206 million states in 26 minutes and 8.3 GB.
That search used hash compaction (`-DHC4`), where a collision can hide a state. Two mistakes were the model's own: the abort of an empty transaction
wrote a marker, and an atomic seal and send hid the need to rotate only between transactions.

A commit record keeps the offset of its first claim, because that offset also says which definition the task ran under.

## Results

One machine, three brokers, one worker per feature level side by side on the same 2,500 events/s, checked results. The
machine was loaded. For slow replication, followers fetched every 40 ms.

| Brokers | One ID: p50, p99, ms | Two IDs |
| --- | --- | --- |
| Fast, one window of 30 s | 90, 197 | 91, 193 |
| Slow, consecutive windows of 20 s | 449, 583; 451, 595; 449, 579 | 397, 485; 399, 495; 397, 487 |

On the fast brokers the commit threads used 0.97 s of CPU in both workers, and the task threads 1.19 and 1.26 s. On the slow
ones the period fell from 209 to 104 ms. The traced phases explain all but about 215 ms of both waits, which count from the
input's timestamp and so include its own slow appends.

**At the full shape the gain is within the noise**, in single runs on brokers that were busier than before: 353 and 787 ms
at R = 58 ms (6.1 R and 13.6 R), and 335 and 639 ms at R = 55 ms with half as many input producers,
against 367 and 749 ms at R = 51 ms for cf5b364 (7.2 R and 14.7 R). The targets of 5 R and
10 R are missed. These are the medians of all workers' traces in the first run:

| Phase | p50, ms | p90, ms | p50 in R |
| --- | --- | --- | --- |
| Period | 214 | 300 | 3.7 |
| Fetch, process, encode | 19, 1, 3 | 33, 2, 6 | 0.4 |
| Wait for the writer after the fetch; add partitions | 0 | 1 | 0 |
| Produce | 93 | 129 | 1.6 |
| End | 53 | 88 | 0.9 |
| Markers, polled | 106 | 175 | 1.8 |

Wrong guess: that each step takes one R. Produce and markers wait for the slowest follower of some 26 partitions, and a
coordinator has one marker request in flight per broker. So what is left is in those two steps. Fewer replica sets per
worker should shorten both; a third ID in turn could save at most 22 ms, for a quarter more commits. [The next measurements](marker-queues.md)
refuted the first and found the tail's cause.
