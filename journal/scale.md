# What separate machines showed

**Problem.** The simulation and the tests on one machine cover neither real power loss, nor 2,048 partitions with real state, nor the start of hundreds of processes. `docs/cluster-tests.md` has the figures; this entry has what went wrong.

## Shape of the test

5 GB per worker is about 16 billion IDs, and their changelog is about 1 TB at replication factor 3. A machine had 24 GB of disk, so the 12 large brokers of the prototypes were impossible. The options were a smaller state on few brokers, replication factor 1, or many small brokers. We kept the state and the replication factor and took 78 brokers. That is the worst case for the transaction cost unless tasks are grouped by leader, and they were not: grouping waits for two minutes of stable leaders and for optional moves, and the cluster had just been restarted. We therefore do not know what p99 a grouped placement on 12 large brokers gives; the prototypes suggest 210-300 ms. Brokers used about 1.1 cores each, plus 0.7 for networking. Workers used 0.3.

With Zipf 1, the largest merchant alone would have needed 15 GB on one disk, so the skew was 0.8.

## Findings

| Finding | Cause | Change |
| --- | --- | --- |
| In the first fault run (201 faults), four waits of 30-46 s, each after a broker fault | The load generator and the checker used Kafka's default request timeout of 30 s. The brokers' `replica.lag.time.max.ms` of 30 s was a second suspect | Both shortened. Our first guess, a timeout in the workers, was wrong |
| In that run, a steady maximum of 500 ms and stalls of 2.2-2.9 s | Brokers of 2 cores were saturated | 6 cores in the second run |
| At the first start of 160 workers, 15 tasks did not run for minutes | A claim's append timed out, the worker wrote its tombstone, and the claim then arrived. The coordinator revokes such a claim only after two progress timeouts, which had been raised for the import. The simulation had this interleaving, but only asked for eventual progress | `LateClaims`: a worker removes its own late claim at once |
| The import reached 10 M IDs/s, with the producers waiting for buffers | 32 MB over 2,048 partitions gave 16 KB records | Batches of up to 256 KB: 13-20 M IDs/s, then limited by the slowest brokers |
| Waits of 12 and 16 s, beginning about 10 s after a worker had restarted | Its copies had caught up, so balancing gave the tasks back. We infer, without a profile, that its filters (about 350 MB) were still loading, so that lookups read them from disk. One such worker also missed its heartbeats | A copy is a standby only when `TaskStore.isWarm` |
| A third of 1,000 workers exited with a timeout in `createTopics` | Each retried every 2 s with 2,048 explicit assignments, which kept the controller busy after the topics existed | One attempt per round, then look whether the topics exist |
| Seven workers that started a second before the others took 290 tasks each, and handing them over ran at 5 tasks/s | The first placement waits for one quiet failure timeout, and at most 32 handovers run at once | Not changed. An empty task could move without warming |
| After a restart of all 160 workers, 1,800 tasks changed owners | Whichever copy returns first gets the task | Not changed: it gives the shortest stall, but it undoes the grouping by leader |

A review found one more way to lose IDs: a worker started without its `--window` option joined silently and expired them early. The identity record now pins each window, and shortening it takes an explicit command.

## Not done in the first series

- A broker count and size like the target deployment's, and a steady p99 after grouping by leader.
- Repeating the two large runs with the changes above.

## A second series, with 5 GB per worker from the start

The first small cluster had 50 million IDs, which hid most of what follows.

| Six one-core workers, 5 GB each | 0.1.0 | After the work below |
| --- | --- | --- |
| Power loss of all six | 23 s, and 34 s the second time | 10.0-11.6 s |
| Hand-back to a restarted worker | 5 s | 1.0-2.5 s |
| Placement to verdict in a failover | 410-590 ms | about 100 ms for the first task, up to 1 s on the slowest machine |

A starting worker read 1.5 GB for 440 MB of filters, through readahead and by loading filters twice, and spent over half
its CPU in the kernel: the first touch of any page costs 3-4 ms per MB on these machines. What remains of the 10 s is
1.4 s until the join, 2 s until the first verdict, and the rest for filters and uncompiled code on one core.

- The disks then filled: see [disk-space.md](disk-space.md) and [churn.md](churn.md). The second fix passes in
  simulation, but twenty cut-offs in quick succession still led to new copies, and four of them found a task whose standby
  was missing or up to 1,800 commits behind (before that fix, three of ten). [churn.md](churn.md#on-real-machines) has the causes.
- Wrong guess: a steady p99 of 300 ms instead of 190 ms was taken for a regression of the new fetcher, and
  its single fetch per commit was withdrawn. 0.1.0, restarted on the same machines minutes later, had 290-540 ms. The
  machines had changed, so the withdrawn change may have been harmless.
- At the full shape, grouping and one request to add a transaction's partitions took the p99 from 670-810 to 375-500 ms,
  together with brokers that replicate in groups of three; we cannot separate the three. Not profiled further.
- An orderly stop of all 160 workers at once undid the grouping, unlike a crash: each handed its tasks to a standby that was
  about to leave ([churn.md](churn.md#stopping-all-workers)).
- A whole series of benchmarks was void, because workers inherited the benchmark's JVM options
  ([collector.md](collector.md)). The peak resident size gave it away.

## A quarter of the shape

The aim was a real power loss of a tenth of the workers, which the full shape had only emulated. With standbys in other
zones, a zone's loss cost no more than one worker's.

**The steady p99 was 720 ms, against 375-500 at the full shape, and we did not establish why.** Brokers used 2.4 of their
3 cores, against 1.8 in the first series, and each had a fifth more events. Of the segments that one broker received, half came
from the load generators and checkers, and over a quarter from its followers. Half as many producers with `linger.ms=50` took
the median from 320 to about 230 ms, but the p99 only to 660. A regression is not ruled out: the
earlier commit was not run there. On six workers, the two commits had 249 and 244 ms. [A later reproduction](broker-load.md) on one
machine found likely causes, and no regression.

- `attest load --import` ignores `--threads`, and one process reached 1.4 million IDs/s. Eight reached about 4.5 million.
- An orderly stop of all 40 workers left each with 12 or 13 tasks on one or two brokers.

## Losing several workers at once

Real processes on one machine, three injections each, results checked, and no task started from a rebuild:

| Case | Result |
| --- | --- |
| 2 of 10 workers on three cores, two standbys | Last verdict after 1.4-1.6 s; longest wait 2.1 s |
| The same with one standby, and both in one of five zones | 1.2-1.4 s; 1.7 s |
| Both copies of a task with 12 million IDs, launched again after 2 s | Placed 0.1-0.15 s after the first join, and running 1.1-1.9 s after the launch; longest wait 3.4-4.1 s |

In the first two rows, the waits cover only two of the three injections.
