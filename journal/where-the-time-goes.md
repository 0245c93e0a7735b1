# Where the time goes at the full shape

## Questions that one machine cannot answer

On 32 cores, 2,048 partitions [saturate the brokers](scale-of-0.4.md), and ten workers hold 205 tasks each instead of 13. So these need 160 worker machines:

1. Is this release slower than 0.3.0 on the same brokers, as one earlier run suggested?
2. For a record's wait, a failover, a restart of all workers and a backlog: how far is each from its limit, when have half, 90% and all of the machines finished, what do they do meanwhile, and why are the last ones last?
3. Does that change with 5 GB on each worker, with twice the rate, or with 1,000 workers?

[The scripts](../experiments/full-shape/README.md) and [the method](../docs/cluster-tests.md) are separate. Three values are the times when half, 90% and all had finished.

## The first table

bc0dfcc3 with 160 one-core workers, twelve 8-core brokers, 2,048 partitions and 400,000 events/s. **The state was empty:** those brokers' disks hold a quarter of the changelog of 5 GB a worker. It is one run, and all 207,928,800 results were right.

R, one replicated append, was 45 ms, and 30 ms while the workers were down and the input continued. The limits use the 30 ms.

| Phase | Took | Limit, and how it is counted | The workers' time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| A record's wait | p50 376 ms, p99 1,435 | 190 ms: 4.6 R for [a transaction](marker-queues.md#the-floor), and half of the interval. A plain transaction without workers took 143 ms, p99 406 | 16% computing, 10% in the network's tunnel, 0% on disk, 7% taken by the host, 66% waiting. The median worker waited 122 ms for its next commit, 14 for the fetch, 101 for the produce, 67 for the end and 132 for the markers; it processed and encoded for 8 | Waiting for others: markers took 472 ms for the last worker. One of the last six had lost half of its core to its host |
| The same while a broker lost half of its CPU time to its host | p50 618 ms, p99 3,990 | The same | 63% waiting | That broker's produce took 540 ms, and its marker queues 1,350 |
| A kill, ten times | 1.4 / 2.0 / 3.1 s | 0.43 s: 8 R for the acquisition and its commit, after a record's wait | From the successor's start, medians: fence 300 ms, verdict 423, commit 673. Nearly all is waiting for Kafka | Not the kill: other tasks waited 1.5 to 3.7 s in the same seconds |
| A zone's 16 workers killed, by task | 1.6 / 2.7 / 4.4 s | The same | Fence 307 ms, commit 664 | The last fence took 2.4 s |
| A rolling restart, a zone every 10 s, by task | 1.9 / 4.6 / 44 s | The same. No task needs to wait for a restart | A claim waited 542 ms for the release. A stopping worker needed 7 / 15 / 58 s to exit, mostly idle | More work on a slower machine: one worker without idle time still got tasks and copies. Its task thread had 11% of the core |
| All killed and started at once: joined; first commit of each task | 3.4 / 5.0 / 12 s; 12 / 19 / 26 s | About 4 s: the launch, which is CPU time, and an acquisition | 68% computing, 13% in the tunnel, 8% taken by the host, 11% waiting. Compilers had 21% of the core, and the task thread 15% | Slower machines with more work: the last five had up to 30 acquisitions instead of 13, and 2 to 14% idle time |
| The backlog of a 30 s outage, until waits are below 1.5 s | 28 / 48 / 62 s; at best 1,305,000 events/s | About 5 s: the launch, and 100,000 events a worker at 4 µs. What the brokers can take was not measured | 53% computing, 16% in the tunnel, 7% taken by the host, 24% waiting | Commits of the backlog waited for the slow broker |

The brokers spent 43% of their time computing, 13% in the tunnel and 0% on disk, and lost 10% to their hosts. Two thirds of their requests were the checker's fetches, so later runs have fewer readers.

**0.3.0 on the same machines** was no better: p50 356 ms and p99 1,109, and a p99 of 4.9 s while a broker lost half of its CPU time; kills of 1.8 / 2.9 / 3.9 s; a roll of 3.8 / 20 / 32 s; first commits after 14 / 18 / 31 s. So the [suspected regression](scale-of-0.4.md#the-second-measurement) was most likely a broker on a busy host, which that run did not record. The second run of 0.3.0 ended before its last backlog had drained, so the checker reported 297,834 results as missing; none was wrong.

**1,000 workers collapsed** (ebb159f3, four to a core): p50 6.8 s and p99 68 s. For 504 transactions a second, the brokers got 42,557 `ListOffsets` and 16,257 `Metadata` requests. Slow responses made each client reload its metadata, and the measurement's own sampling of markers polled for as long as they were late. No result was wrong; two of the checker's six shards had not given their last verdict when the run was collected.

### What follows from it

- In the steady state the workers wait, so the change must be in how they use the brokers: spread the marker queues, and never answer a slow broker with more requests.
- After a restart they compute, so each needs less to do: less compilation, and standbys after the owners.
- A roll has a tail, so no task may move to a worker that is cold or behind.
