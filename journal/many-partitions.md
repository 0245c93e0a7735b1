# Benchmarking thousands of partitions on one worker

**Problem.** At 2,048 partitions the benchmark's broker exceeded 20,000 open files. At 512, workers in an ad-hoc set-up
stayed below 10,000 events/s ([backlog.md](backlog.md)). We first suspected the fetch queues.

## The broker

- **Segments rolled by event time.** A broker compares `segment.ms`, 7 days by default, with record timestamps, and the
  benchmark advances them by 7 days per `--live-ids` events. Input and output now roll only by size: 8,350 open files.
- **Sparse index files filled the page cache.** Each partition maps two files of 10 MiB, and the disk's read-ahead was
  8 MiB. `fincore` showed 97 GB resident for 0.6 GB on disk. With indexes of 192 KiB it is 2.5 GB. This probably explains
  the rate at 512 partitions, but that set-up was not repeated.

`TestbedIT` fails without either change.

## Results

`bench throughput --backlog 14000000`, on one core at a load average of 30 to 57. Each figure is one checked run.

| Partitions | Now, events/s | Commit bd82b47 |
| --- | --- | --- |
| 1 | 549,000 | Not run |
| 512 | 294,000 | 222,000 |
| 2,048 | 134,000 (4 s of it profiled), 77,000 †, 86,000 †‡ | 148,000 |
| 2,048, without bulk fetches at the minimum share | 140,000 †‡, 104,000 †‡ | |

† With eviction counters. ‡ With `--backlog 10000000`. The runs at 2,048 partitions continued one state and its remaining
backlog, in the order 134, 148, 77, 140, 86, 104, so their inputs differ.

## A suspected regression

2,048 partitions may have regressed. Of the fetched bytes, 19% and 22% were evicted and fetched again, late in a run
about 1 MB at a time: three bulk fetches of 2 MiB fill the limit for backlogs. Without bulk fetches while the share is at
its minimum, it was 4% and 17%. These runs are too few and too noisy, so that change was not adopted. In one profile,
`FetchQueues.listDemands` took 9% of the core and the stores' background jobs 22%.

Two alternating, checked runs each at 1,024 partitions, beside a test suite, point the same way, but their ranges overlap:
175,000 and 225,000 now, 218,000 and 237,000 at bd82b47, and 210,000 and 299,000 with that change. It was kept as an
experiment.

## Second round

**Method.** A new application drains 16 million events on one core, with 2 million live IDs or without expiry. The load
average was 55 to 98 on 32 cores, and a core's speed varied by a factor of 2, which hid most differences between
consecutive runs. In a **pair**, two workers run at once and exchange their cores every 0.7 s. Each row is one run or
pair, and only the steady runs and the new build's rebuild were checked.

### Profile of 01ab685

At 209,000 events/s, a minute after the start. The same core reached 623,000 with 16 partitions, which is the floor.

| Cause | Share of the core | Change | Share afterwards |
| --- | --- | --- | --- |
| Each step visited every task, with cache misses for each, and ran its maintenance every 100 ms | About 9%; 14% earlier in the run | `TaskSchedule`: a task is stepped for its own wakeups and deadlines | About 5% |
| Each wakeup of the fetcher routed all 4,096 cursors, six times per response | 11% | No wakeup without room, and routing at most every 16 ms | 7%, then 4% |
| 79 checkpoints a second by the timer alone, at about 2 ms each | 15% | Quiet tasks wait longer, and the largest memtables are flushed first | 7 to 15% |
| Cursors that only waited for their turn were evicted | A fifth of the fetched bytes, above | Eviction only when unused cursors hold three quarters of the limit | 1 to 3% of the bytes |
| Batches were decoded 16 KiB at a time, although few cursors held one | Not isolated | The limit counts the batches that are held | Not timed alone |
| C2 | 32% after 20 to 40 s, 9% later | None | About 20% after 20 to 40 s |

The shares are from profiles, not from runs with one change each. The longer interval adds at most 64 commits per task to
a replay after a crash, and memtables can reach their whole budget instead of half. That restart was not timed.

### Results

| Pair | CPU per event, µs | CPU from the start, s |
| --- | --- | --- |
| 2,048 partitions, events 2 to 8 million: 01ab685, now | 8.2, 5.3 | 90.5, 65.0 |
| 512 partitions, events 2 to 6 million: 01ab685, now | 4.5, 3.7 | 45.5, 37.9 |
| 16 partitions, events 4 to 12 million: 01ab685, now | 2.38, 2.36 | 39.7, 39.7 |
| 1 partition, events 2 to 6 million: 01ab685, now | 3.8, 4.0 | 31.2, 31.2 |
| 2,048 partitions, events 2 to 12 million: a minimum share of 64 KiB, and of 256 KiB (kept) | 3.60, 3.36 | 70.4, 62.6 |

Alone, a whole drain took 114 and 107 s from the first result before, and 79, 92 and 94 s with variants of the changes. Its
last seconds reached 290,000 to 390,000 events/s. **A sustained 300,000 was not shown on this machine.** The first 2 million
events cost about 30 s of CPU time against 14 s with 16 partitions: compilation, plans, and each task's first manifest.

Without bulk fetches at the minimum share, a run gave 151,000 events/s against 168,000, and evicted as much (24 and 25 MB).
The eviction rule was the cause, so that experiment was deleted.

| 2,500 events/s on 2,048 partitions | Cores | p99, ms |
| --- | --- | --- |
| 01ab685 | 0.94, 0.93 | 939, 1,335 |
| Now (the first without spaced routing) | 0.50, 0.54, 0.62 | 1,391, 2,095, 935 |

The p99 follows the length of a transaction, 240 to 430 ms for 750 to 1,100 partitions on a broker that shared three cores
with the clients. It did not improve, and these runs cannot exclude that it is worse.

### Rebuilding 2,048 tasks

A lost disk with 16 million IDs was rebuilt on one core with the default heap, in 53 s and 1.4 GB resident, and all 16.5
million results before and after it were correct. 01ab685 took 50 s on a core that was about twice as fast at the time.
The task thread's share fell from 35% to 19%. Applying commits takes 3%, the compilers 27%, checkpoints 17%, the control
thread 16% and the fetchers 12%.

### Not tried

- One file and one manifest for the checkpoints of many tasks. It changes the format and the evidence rules.
- Lending idle filter memory to memtables, which would lengthen the replay after a crash fourfold.
- Keeping C2 from inlining a cursor's `poll` into three callers, which took about a tenth of its time.
