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

## Unresolved

2,048 partitions may have regressed. Of the fetched bytes, 19% and 22% were evicted and fetched again, late in a run
about 1 MB at a time: three bulk fetches of 2 MiB fill the limit for backlogs. Without bulk fetches while the share is at
its minimum, it was 4% and 17%. These runs are too few and too noisy, so that change was not adopted. In one profile,
`FetchQueues.listDemands` took 9% of the core and the stores' background jobs 22%.

Two alternating, checked runs each at 1,024 partitions, beside a test suite, point the same way, but their ranges overlap:
175,000 and 225,000 now, 218,000 and 237,000 at bd82b47, and 210,000 and 299,000 with that change. It was kept as an
experiment.
