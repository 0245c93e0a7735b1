# One slow or dead broker

## Problem

A model tester slowed down a broker that had replicas of `__transaction_state`, but none of an input, an output or the changelog. Half of the tasks then waited 4 to 5 times as long. A killed broker stalled such tasks for over 8 s. The target for a task without a replica on that broker is 1.5 times its steady wait.

## How the broker reaches other tasks

| Coupling | What we did |
| --- | --- |
| The coordinator and the followers of its partition replicate three steps of each transaction | Sessions prefer coordinators on their tasks' own brokers, and leave slow ones |
| A thread's tasks share a transaction | Late tasks commit on the spare producer |
| A commit waited up to an interval for every input leader, and then fetched from all brokers every 25 ms | It no longer waits for a leader that is much slower than another |
| A stuck transaction and the work behind it fill the thread's write buffer | Separated tasks get half of it |
| [One marker queue](marker-queues.md) serves each pair of a coordinator and a leader, and waits for the slowest follower of each transaction | **Open** if a leader has different followers for different partitions |
| A transaction that is open when a broker dies | **Open**, see below |
| The control and heartbeat topics | Nothing: with both led by the killed broker, the other tasks' longest wait was 0.6 s |
| Group offsets | Nothing: no commit waits for them, except for the write receipt of a shared output. That case was not measured |

## The design

**No step of the protocol changed.** `producers.pml` lets any transaction use any of the session's IDs, and lets a rotation start at any time. A task is still in one transaction at a time. A second session for the slow tasks would have needed an acquisition for each move, on the slow broker.

**Coordinators by replicas.** An ID costs the squared utilizations of its marker queues, plus the fraction of the tasks that it exposes to a further broker. So a session stays in its replica group until the queues there are about 70% full. A session's three IDs hash to neighboring partitions of the transaction log, which is why a group needs consecutive ones. Independent IDs would need a new format.

**Coordinators by latency.** `SlowCoordinators` needs no request. It compares the two producers in turn with each other, and their commit requests with their batches, so all brokers being slow makes nobody a suspect. A suspected producer loses its turns at once, and the session rotates, with a backoff of up to four minutes. In `CoordinatorChoiceTest`, a slowest broker that changes every 5 s causes under one rotation a minute for each session.

**Which tasks are late.** A leader answers a Produce request when its slowest partition is replicated, so the response cannot tell. Once a fifth of its transactions are late, a session asks the leader for the high watermarks while it waits. A healthy session sends nothing. Two late samples separate a task, and about twelve timely commits bring it back.

## Options, in a model of the full shape

[A discrete-event model](../experiments/slow-broker/README.md) has 160 workers, 2,048 tasks and an R of about 35 ms. The slow broker replicates five times as slowly. Each figure is the mean of three seeds; waits are p50 and p99 in ms. The last column has the tasks without a replica on a dead broker that stall.

| Policy | Healthy | Slow: without a replica | Slow: with one | Dead |
| --- | --- | --- | --- | --- |
| *66 brokers in groups of three, which the transaction log follows* | | | | |
| Spread only (0.4.0) | 206, 301 | 210, 550 | 528, 993 | 5.1% |
| By replicas and latency | 210, 313 | 210, 321 | 693, 1,422 | 1.0% |
| And separate commits | 210, 313 | 210, 313 | 721, 1,404 | 1.0% |
| **And leaving the own slow group** | **210, 313** | **210, 313** | **541, 1,048** | **1.0%** |
| Instead a session for each replica set: 13% more transactions | 209, 311 | 209, 311 | 745, 1,396 | 0.2% |
| *The same, with a default transaction log of 50 partitions* | | | | |
| Spread only | 206, 301 | 210, 525 | 531, 1,034 | 5.8% |
| **The product** | **206, 301** | **206, 301** | **538, 1,003** | **5.8%** |
| *12 brokers, all assigned by Kafka* | | | | |
| Spread only | 229, 348 | 422, 1,073 | 655, 1,405 | 88% |
| By replicas and latency | 229, 347 | 392, 916 | 647, 1,427 | 84% |
| **The product** | **229, 347** | **282, 798** | **756, 1,757** | **84%** |
| The spare's coordinator on the slow broker | 229, 347 | 243, 561 | 924, 2,051 | 84% |
| A third of the coordinators only for spares | 229, 347 | 255, 457 | 1,003, 2,799 | 84% |
| A session for each replica set: 2.7 times the transactions | 782, 1,192 | 916, 1,667 | 2,118, 4,356 | 98% |

The choice by replicas costs 4% of the healthy p99 in the model, and only where the operator has grouped the transaction log. Reserving coordinators would meet the target on twelve brokers too. It was not built: it doubles the p99 of a quarter of the tasks, and so the application's, and every session would rotate.

## Measured

Two workers with six tasks each, 600 events/s, on four cores of a busy machine. The broker ran for half of the time (130 ms of 260), then for a tenth (50 ms of 500), and was then killed. Waits count from the input's append. The builds alternated, each cell has its runs in order, and every result was checked. Times are in ms.

| Layout, build | Without a replica: steady mean | Half | Tenth | Killed: longest | With a replica: half | Tenth |
| --- | --- | --- | --- | --- | --- | --- |
| Six brokers in two groups, before | 145, 189, 201 | 196, 224, 299 | 672, 379, 349 | 9,002, 8,659, 9,612 | 220, 352, 336 | 805, 1,831, 1,124 |
| After | 197, 204, 214 | 198, 211, 193 | 215, 176, 152 | 590, 341, 333 | 345, 463, 392 | 2,070, 1,423, 1,054 |
| Five brokers, both kinds of task on each worker, before | 272, 223, 184 | 306, 301, 301 | 1,197, 986, 1,133 | 10,536, 9,094, 8,374 | 339, 323, 321 | 1,335, 1,191, 1,226 |
| After | 176, 209, 172 | 337, 210, 233 | 439, 187, 163 | 9,492, 9,053, 9,768 | 522, 401, 371 | 2,081, 1,747, 1,321 |
| The broker only leads inputs, before | 160 | 202 | 385 | 8,919 | 231 | 635 |
| After | 140 | 145 | 129 | 296 | 228 | 620 |

- Plain transactional producers with random IDs ran beside them. In the "tenth" phase of the first two layouts, those without a replica there had means of 43 to 986 ms, depending on their IDs, and the one with a replica 790 to 2,539. After the kill, one of the former waited over 7 s in eight of the twelve runs.
- The tester's case went from a ratio of 4.3 to 1.1 and 1.0.
- In the first mixed run, one session took 34 s to leave the slow coordinator. The likely cause was that both of its producers stayed suspects, so a fast producer now clears its brokers.
- One more run of each layout followed that change. The other tasks' steady, half and tenth means were 169, 148 and 137 in groups, with at most 254 after the kill, and 208, 246 and 235 when mixed. There the p99 still rose from 424 to 1,035.
- **Cost.** Healthy requests and cores did not change: 168 to 190 requests/s against 166 to 181, and one run of the old build with 107. While tasks are separated, a session has up to five more transactions a second: in the "half" phase, the mixed layout had 179 to 204 requests/s, and 24% more than steady with four sessions. The separated tasks have one producer instead of two, and wait about a third longer than they did. Without the wait for a slow input leader, fetches fell from 107 to 54 a second.

**At the full shape** (799a9790, one run: 160 workers with 5.9 GB each, 66 brokers in groups, R = 20 ms; all 243,909,367 results were right). These are the p50, p90 and p99 of each task's longest wait in a second, in ms.

| Tasks | Before the fault | A broker runs for a fifth of the time: first 20 s | Next 20 s | Another is killed: before; after |
| --- | --- | --- | --- | --- |
| 1,955 without a replica there | 256, 443, 798 | 255, 437, 922 | 250, 424, 732 | 257, 618, 1,471; 297, 989, 4,535 |
| Those of them that share a worker with its tasks (69; 44 for the kill) | 246, 418, 653 | 227, 886, 1,055 | 213, 278, 396 | 257, 694, 1,035; 692, 4,219, 5,588 |
| 93 with a replica there | 218, 309, 435 | 1,016, 1,505, 2,036 | 1,010, 1,573, 2,496 | 298, 467, 640; 518, 4,628, 5,783 |
| A plain transaction without a replica there | 82, 174, 287 | 85, 168, 397 | 88, 161, 359 | 107, 261, 745; 111, 285, 958 |
| One with a replica | 98, 184, 211 | 315, 598, 861 | 330, 519, 599 | 177, 396, 536; 210, 3,364, 3,630 |

The slow phase had 34 rotations.

## What stands in the way

**A dead broker holds every transaction that is open at its death.** Its records block `read_committed` readers in all its partitions, and only its coordinator can end it. So a reaction comes too late, and only the layout helps: 2% of the other tasks stalled at the full shape, because their workers had tasks of two groups. A placement by replica group would shrink that. `SlowPartitionTest` keeps this as a known bug.

Ending the session, so that the other tasks are acquired again, was not built. It needs a live coordinator, a previous transaction whose markers are complete, and a free marker queue. With Kafka's assignment, the model's row for a session for each replica set shows that the queues and the coordinators alone stall nearly all tasks.

## Wrong guesses

- **The own group is always best.** In the model it made the slow broker's tasks 30 to 40% slower, and they are the application's p99. So a session leaves it when its commit requests take three times their baseline. Sessions leave a few at a time, and stop when a fifth of the other groups' sessions have left, because all brokers are slow then. It did not fire in the table's runs, so the baseline now pools both producers. In the last run it fired after 18 s; its gain is known only from the model.
- **The first measurement showed almost no gain.** The load generator had one connection to each leader, so it delayed the fast partitions' input too. Any producer does.
- **Any lateness is worth a separation.** With a threshold of 44 ms, the late tasks' wait doubled for a gain of a few tens of milliseconds. It is now at least 100 ms.
- **Half of the buffer is a limit.** One slice of a backlog exceeded it and stopped the other tasks for 1.5 s in the simulation. The excess no longer counts against them.

## Tests

`SlowCoordinatorTest`, `CoordinatorChoiceTest`, `DeferredFetchTest`, `DeadBrokerIT` and `SlowPartitionTest`. The last one also runs the fault campaign with slow partitions; 300 seeds passed, and 200 on the final code. So did 450 seeds of which two thirds had damage to the log, and 276 had separate commits.
