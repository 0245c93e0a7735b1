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

## After each change, with empty state

Two more runs on twelve brokers changed the build by restarting all workers. All 519,695,400 results were right. The checker had a third of its former readers.

**The steady wait follows the slowest broker,** and that hides smaller effects. Each row is 30 to 40 s.

| Build | CPU time that the worst broker lost to its host | R | p50; p99 in ms |
| --- | --- | --- | --- |
| 0.3.0 | 25% | 48 | 356; 1,109 |
| bc0dfcc3 | 27% | 45 | 376; 1,435 |
| With [fewer requests](requests-under-overload.md) and [even coordinators](coordinator-balance.md) | 27%, twice | 38; 41 | 319; 1,209 and 312; 830 |
| The same | 37%; 44% | 37; 39 | 403; 1,638 and 397; 2,108 |
| The same at 800,000 events/s | 42% | 35 | 423; 1,982 |
| With fewer requests only | 41% | 44 | 370; 1,236 |
| 0.3.0; bc0dfcc3 | 52%; 53% | 46; 44 | 541; 4,868 and 618; 3,990 |

Socket buffers that the kernel sizes did not change R there.

| Phase, in s | Before | With a worker's own tasks first, and no task for a lagging worker |
| --- | --- | --- |
| Restart of all: each task's first commit | 14 / 18 / 28 and 13 / 16 / 34 | 10 / 15 / 44. The last worker lost its priority after 15 s, and opened 143 old copies |
| A zone killed | 1.6 / 2.7 / 4.4 | 1.5 / 2.2 / 2.5 |
| Rolling restart | 1.9 / 4.6 / 44 | 3.0 / 6.0 / 15. Stopping workers waited for their successors' warm-up, so three zones were out at once |

Both causes were changed before the last run.

**Catching up.** By mistake, one run started its workers 135 s after the load. From their first start, with cold JVMs, they gave 1,984,000, 2,014,000, 1,761,000 and 2,054,000 results a second in four consecutive intervals of 5 s. The mean is 1,953,000, so the target of 2,000,000 is about reached, for 20 s. Workers were 27% idle and brokers 39% over the whole backlog.

## The last table, with state

75bb1308 on 160 one-core workers with **2.3 GB each, not the 5 GB that was planned**, and 66 brokers of 3 cores in groups of three. The import failed at about 7 of 16 billion IDs: a broker that lost 58% of its CPU time held a replica of one partition, whose writes expired after two minutes. No time was left to repeat it. 3% of the events were retries, a third of them of imported IDs.

The state was written by this release at level 3. 0.3.0 then ran on it, and a rolling restart upgraded it to level 4 under load. All 393,270,912 results were right. The hosts were busy: the worst broker lost 53 to 59% of its CPU time throughout, and the mean one 10 to 15%. R was 31 to 41 ms, and a plain transaction took 156 ms, p99 706.

| Phase | 0.3.0 | This release | Limit | The workers' time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A record's wait: p50, p99 in ms | 404, 1,440 | 452, 1,681 just after the upgrade; 348, 1,644 later | 215: 4.6 R and half of the interval | 35% computing, 27% in the tunnel and other processes, 0% on disk, 10% taken by the host, 28% waiting. The median worker waited 85 ms for its next commit, 70 for its producer, 89 for the produce, 44 for the end and 79 for the markers; it processed and encoded for 40 | Waiting for a slow broker: their produce took 208 to 296 ms |
| The same at 800,000 events/s | | 458, 1,962 | 245 | 47% computing, 26% waiting | Half of the last six waited for a broker, and half had under 8% idle time |
| Kills, in s | 1.4, 2.9, 9.9, 3.9, 2.0, 1.4, 1.6, 1.1 | 1.6, 1.7, 1.2, 2.7, 1.9, 2.1, 0.9, 1.4, 3.1, 1.3 | 0.5 | Medians from the successor's start: fence 223 ms, verdict 373, commit 728 | Other tasks waited 1.6 to 4.3 s in the same seconds |
| Kills at 800,000 events/s | | 1.5, 5.9, 5.2, 10.0, 4.5, 1.9, 2.2, 2.6, 1.6, 2.5 | 0.6 | Fence 332 ms, commit 972 | Other tasks waited up to 21 s. The roll had ended less than a minute before |
| Power losses | | 1.3, 2.5, 1.9, 1.3, 1.2 | 0.8, with the failure timeout | | Other tasks waited 2.1 to 3.0 s |
| A zone killed, by task | 1.4 / 2.6 / 4.0 | 1.4 / 3.2 / 6.5 | 0.5 | Fence 285 ms, commit 777 | Not traced |
| A rolling restart, a zone every 10 s, by task | 4.3 / 12 / 38, as the upgrade | 3.7 / 13 / 41 | 0.5 | A restarted worker: 72% computing, 13% in the tunnel, 9% taken by the host, 6% waiting. Stopping took 16 / 32 / 62 s | More work: the workers of the last tasks had 0 to 9% idle time, and most also sent copies at 7 to 16 MB/s. 123 copies were transferred |
| Power loss of all: each task's first commit | | 12 / 17 / 22 | About 5 | 72% computing, 15% in the tunnel, 11% taken by the host, 2% waiting. Compilers had 22% of the core, and the task thread 12% | Slower machines: the last five lost 12 to 20% to their hosts |
| The same, until waits are below 1.5 s | | 28 / 45 / 76 | About 6 | 67% computing, 7% waiting | The same |

Only five workers had a disk that drops unsynced writes. In the power loss of all, the others lost their page cache.

### What stands in the way

- **The steady p99** is the slowest broker's. Every task with a replica there waits for three replications of it in each commit, and no choice of ours avoids that. The p50 is within twice its limit; the p99 is not.
- **A kill** is hidden by that tail. The acquisition itself takes 20 R, against a limit of 8.
- **A restart** is CPU time on a cold JVM, of which the task thread gets an eighth. It needs code that is compiled ahead of time, which Java 17 lacks.
- **A rolling restart** is the worst result, at 80 times its limit. A zone every 10 s is faster than a worker stops and warms up, so several zones are out at once. Copies are then replaced, which loads the warm workers further. Killing a zone costs less than stopping it. A stop that releases everything at once, and no replacement of copies while a roll is under way, are untried.
- **A lead:** with imported state, workers of both releases used twice the CPU time of those with empty state, and no longer fetched once for each commit. Stall reports named a wait for the end of the import topic. Whether the unfinished import causes that is unknown.

### 1,000 workers again

75bb1308 on the 66 brokers, with empty state and three workers to a core. All 67,903,044 results were right. It recovered instead of collapsing, but never became steady: the p50 fell from 76 s to 1.1 s in 160 s, and the p99 from 123 s to 7 s. Seven kills during that time stalled for 20.3, 4.0, 4.5, 4.1, 6.6, 3.5 and 3.8 s.

The workers' machines were 3% idle. For 1,478 transactions a second, the brokers still got 69,708 `ListOffsets` and 62,585 `Metadata` requests, and `attest-request` was each worker's second busiest thread. `BrokerProbe` logged 10,554 warnings. It asks every broker, so its cost probably grows with workers times brokers even with its backoff; that was not counted by sender. The next step is to ask only the brokers that a worker uses.

**A wrong guess:** that the backoff had removed this load. It had been measured with three brokers.

## With 5 GB a worker

### Questions

One machine holds neither 800 GB of state nor 66 brokers, and its R is a tenth of that between machines. So these need the full shape:

1. With 5 GB a worker, how do 0.4.0 and this release compare on the same machines and state: the steady wait, a kill, a rolling restart and a power loss of all?
2. Are the copies of a rolling restart what makes it slow, and are they gone?
3. While one of 66 brokers is slow or dead, how long do tasks without a replica there wait, beside a plain transactional producer?
4. How many R does an acquisition take, when R is tens of milliseconds?
5. Do 1,000 workers become steady, now that their requests should not grow with the brokers?

### The runs

160 one-core workers and 66 brokers of 3 cores in groups of three, now also for the transaction log. 0.4.0 imported 17.4 billion IDs in 20 minutes without a failure, which gave 5.4 GB a worker. Payments and copies that had moved away raised that to 6.9 GB. Four runs then used that state in turn, and one checker followed them all. **All 1,020,361,633 results were right,** and no task halted. [The summaries](../experiments/full-shape/results) have every value, and each broker's lost CPU time.

| Run | Build | Feature level | R | CPU time that the brokers lost to their hosts in the steady interval: mean, worst |
| --- | --- | --- | --- | --- |
| 1 | 799a9790, an earlier build of this release | Held at 4 | 20 ms | 5%, 51% |
| 2 | 2b0848c3, which is 0.4.0. So this was a rollback | 4 | 19 | 4%, 31% |
| 3 | 0.4.0, upgraded to 3f5665cd under load | Held at 4 | 26 | 7%, 57% |
| 4 | 07a7ef5e, this release | Raised to 5 under load | 21 | 4%, 45% |

R was half that of the last table, so the two do not compare. 135 workers had a disk that drops unsynced writes; the state of the other 25 did not fit on it, and they lost only their page cache. **That disk had 8.3 GB, less than the manual asks for.** So workers deleted moved copies early, and transfers waited for space: 1,240 times in run 2, and 32 times in run 4. That can have changed the roll of 0.4.0 either way.

### The table

Each cell is one run. The limits use an R of 21 ms. The last two columns are of run 4.

| Phase | 0.4.0 | This release; in parentheses, run 1 | Limit, and how it is counted | The workers' time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A record's wait: p50, p99 in ms | 160, 537 | 153, 684 (152, 630) | 147: 4.6 R and half of the interval. A plain transaction took 94, p99 509 | 20% computing, 14% in the kernel and the tunnel, 0% on disk, 3% taken by the host, 63% waiting. The median worker waited 103 ms for its next commit, 38 for the produce, 26 for the end and 28 for the markers | Waiting for others: the longest waits were in the group of a broker that lost 37%. One of the last six workers lost 53% itself |
| A kill: median and worst, in s | 0.8 and 1.4 of 8; 1.4 and 4.5 of 6 in run 3 | 1.0 and 1.8 of 8; 1.4 and 6.2 of 8 (0.8 and 2.1) | 0.3: 8 R after a record's wait | Medians from the successor's start: fence 73 ms, verdict 171, commit 331 | Other tasks waited 1.1 to 5.5 s in the same seconds. The task of the 6.2 s went to a worker that had been killed 7 s before |
| Its acquisitions, in R | 20 / 35 / 42 | 15 / 28 / 39 and 19 / 63 / 95 (16 / 31 / 62) | 8 | 3.5 R to the fence, 4.5 to the verdict, 2.5 to the commit's start and 4.5 for the commit | |
| A zone killed, by task | 0.9 / 1.2 / 1.4 | 1.0 / 1.6 / 2.0 (0.9 / 1.4 / 2.5) | 0.3 | Fence 196 ms, commit 553, with the tasks' return | Workers without idle time |
| A rolling restart, a zone every 10 s, by task | 2.7 / 9.4 / 32 | 1.4 / 3.8 / 15 (1.4 / 3.0 / 8.7) | 0.3. The longest steady wait was 2.0 s | A restarted worker: 73% computing, 14% in the kernel and the tunnel, 10% taken by the host, 4% waiting. Its first task came after 19 / 24 / 32 s | A slower machine: the last five tasks were on one worker, 9 to 17 s after its launch, without idle time |
| Its new copies; transfers | 915; 171 | 13; 4 (1; 3) | 0 | | |
| Its stops, in s | 23 / 61 / 81 | 27 / 94 / 128, **and 18 workers had not exited** after 198 s of the roll (22 / 64 / 107) | 2, as for the first zone | Running their tasks | Waiting for others: each stop waits for the earlier ones |
| Power loss of all, for 6 s: each task's first commit | 14 / 18 / 29 | 10 / 13 / 18 (8.8 / 12 / 24) | About 5: the launch, which is CPU time, and an acquisition | 59% computing, 21% in the kernel and the tunnel, 9% taken by the host, 11% waiting. The task thread had 16% of the core, background jobs 12%, compilers 11% and the request thread 9% | More work: four of the last five had 17 to 20 acquisitions instead of 13. They lost 10 to 18% to their hosts |
| The same, until a wait is below 1.5 s | 33 / 43 / over 83 | 20 / 32 / 48 (17 / 26 / 45) | About 6 | 62% computing, 9% waiting | The same. Up to 94 tasks then exceeded 1.5 s again, while 85 copies were transferred |

In run 4, the power loss cut the roll short. At 800,000 events/s, run 3 had a p50 of 181 ms and a p99 of 1,242, beside a broker that lost 62%.

**The upgrade is as slow as the roll of 0.4.0,** because the stopping workers are old: 2.6 / 7.9 / 59 s by task, with 800 new copies. Its restarted workers also had no class archive yet.

### One slow or dead broker

Broker 31 was stopped for 400 ms of every 500, for 40 s. A task's value is its longest wait in each second, and a plain producer's is one transaction. Cells give the p50 and the p99, in ms.

| | 0.4.0 | This release | Run 1 |
| --- | --- | --- | --- |
| **Steady, by the broker that lost most** | 31% | 45% | 51% |
| 93 tasks with a replica there; plain producers | 321, 601; 120, 330 | 523, 1,043; 170, 496 | 545, 1,356; 161, 449 |
| 1,955 tasks without; plain producers | 274, 825; 83, 236 | 246, 928; 92, 509 | 255, 778; 88, 288 |
| **Slow broker, second 20 s** | | | |
| Tasks with a replica there; plain producers | 1,011, 2,032; 459, 919 | 1,053, 2,034; 375, 987 | 1,010, 2,496; 330, 599 |
| Tasks without, just before | 260, 601 | 268, 1,336 | 256, 798 |
| Tasks without; plain producers | 270, 1,066; 86, 407 | 259, 1,196; 100, 572 | 250, 732; 88, 359 |
| Those of them whose worker has a task there: 25 to 65 | 957, 1,518 | 249, 391 | 213, 396 |
| The same in the first 20 s | 910, 1,493 | 349, 1,462 | 227, 1,055 |
| **Killed broker: the longest wait** | | | |
| Tasks with a replica there; plain producers | 6,156; 3,889 | 10,975; 8,797 | 5,874; 3,630 |
| Tasks without, whose worker has a task there: 35 to 49 | 5,139 | 10,654 | 5,603 |
| All tasks without: the p50 before and after | 287; 315 | 292; 302 | 257; 297 |

With replica groups, 0.4.0 already spares most tasks, so the gain is that of the 3% which share a worker with the slow broker's tasks. The plain producers show that Kafka's own failover was slower in run 4.

### 1,002 workers

07a7ef5e on the same brokers, with empty state, three workers to a core and 512 MB of heap. The load began a minute after the launch. All 190,121,094 results of both runs were right.

| Phase | Took | Limit | The machines' time | Why |
| --- | --- | --- | --- | --- |
| First start: each task's first commit | 137 / 143 / 205 s | About 15 s: three launches on a core | Workers 5 to 15% idle, with the request thread first. Brokers 49 to 57% idle for the first 90 s, but R was 20 to 48 s | Each worker looks up the ends of all 2,048 changelog partitions, in `FirstStartCheck`. 998 workers logged 1,977,474 failures of that lookup |
| Steady, from 260 s | p50 227 ms, p99 920; **2.2 lookups for each of 7,097 transactions a second** | 220 ms at an R of 37. A plain transaction took 161, p99 541 | Workers 34% idle, brokers 23%. The worst broker lost 27% | The last six machines had no idle time |
| Eight kills | Median 1.1 s, at worst 2.6 | 0.5 s | The acquisition took 13 / 31 / 31 R | Other tasks waited 1.8 to 4.2 s |
| Restart of all: joined; each task's first commit | 76 / 253 / 271 s; 96 / 205 / 285 s | About 15 s | Workers 34 to 68% idle. 2.0 to 2.3 lookups for each transaction from 90 s on | **Waiting for one broker.** Each worker read 10 MB of the control topic, whose leader sent 40 MB/s with 5 to 13% idle time. 10 GB at that rate take 250 s. The leader of the first heartbeat partition was nearly as busy, at up to 87 MB/s; its requests were not traced |

The first run had 379,000 events/s in its steady interval, not 400,000. Its load began during the brokers' stall, and each generator had partitions that never took its first batch, until it failed after five minutes. The restart had the full rate, and its load ended before all workers had joined.

### Answers, and what stands in the way

| Target | Result | What stands in the way |
| --- | --- | --- |
| A slow broker: 1.5 times the steady wait for other tasks | **Met** after the first 20 s: 1.0 times | |
| A dead broker: the same | Met for 97% of them; the others waited as long as the broker's own tasks | [An open transaction](slow-broker.md#what-stands-in-the-way) holds all its partitions |
| 1,000 workers: at most 4 lookups | **Met:** 2.2, after 90 | |
| 1,000 workers: steady within a minute | Missed: a p99 near 1 s came 200 s after the first load, and not within the restart's 190 s | Two costs grow with workers times tasks: the first-start check, and each worker's read of the whole control topic. One worker could do the check. The read needs a compact snapshot, or other replicas or peers as sources. Neither was tried |
| A kill: 1 s and 12 R | Missed: 1.3 s over 16 kills, against 1.1 s over 14 for 0.4.0; 15 to 19 R | The acquisition took 331 and 389 ms, against 387 and 434. Other tasks waited a second or more in the same seconds, which hides that gain |
| A roll: twice the longest steady wait, and no transfer | Missed: 90% of the tasks met the 4.0 s, and the worst waited 15 s; 4 transfers | A restarted worker's core is full for half a minute. The copies are gone and the waits have halved, but other changes came with that, so the copies' own share is not known. The cost is a longer roll |
| Power loss: 10 s and 30 s | Missed: 18 s and 48 s; half of the tasks met both | CPU time of a cold JVM. The largest step of an acquisition is the replay up to the barrier, 2.2 of 4.1 s |

**One feedback loop remains, in both releases.** When a load reaches cold workers, the placement moves copies, and their transfers take the rest of those cores. The first 225 s of runs 1, 2 and 4 had transfers of 124, 80 and 101 GB, although every disk was intact. From 100 to 130 s, run 4 had a p99 of 1,588 ms, and its last six workers had no idle time. The first kills of each run fell into that time. Which rule starts the moves was not traced.

**Wrong guesses.**

- That the probes alone kept 1,000 workers from becoming steady. They did cause the 90 lookups, but the start has two further limits.
- That a broker's 32 GB were one disk. They were 24 and 8, so the brokers were restarted with two log directories before the import.
- That 200 s are enough to observe a roll.
