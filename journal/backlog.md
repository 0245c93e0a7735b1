# Draining a backlog

**Problem.** One core drained a backlog at 6.7 to 11.5 times the peer. A clear margin over 10 needs 1.5 times that rate.

**Method.** Two workers drain the same 16 partitions at the same time, each with 40 million live IDs. They exchange their
two cores every 240 ms, because one core is often 5 to 10% slower than the other. A run covers 8 to 24 s after a warm-up
of 16 to 30 s. Rows marked † predate the exchange. The machine had a load of about 40 on 32 cores. Results of these runs
were not checked, and a row is one pair of runs unless it says otherwise, so gains under 3% are uncertain.

## Result

| Pair | Commit bd82b47, events/s | Now | Ratio | CPU per event without the compilers, ns |
| --- | --- | --- | --- | --- |
| 1, beside a test run | 169,000 | 279,000 | 1.65 | 4,580 to 3,150 |
| 2, beside a test run | 187,000 | 298,000 | 1.59 | 4,140 to 2,940 |
| 3 | 232,000 | 318,000 | 1.37 | 3,810 to 2,910 |
| An earlier build, on a quieter machine | 398,000 | 566,000 | 1.42 | 2,160 to 1,650 |

Pairs 1 to 3 include other work on flushes ([rebuild.md](rebuild.md)) and on requests. They predate the limit on a batch's
uncompressed size, which adds about a tenth more produce requests. Once both builds are fully compiled, expect 1.3 to 1.45.

## Profile and floor

Of 2,900 ns per event: the set's layers and memtable 330, its block reads 165, its filters 150, its flushes and merges 200;
the totals 380; decoding and parsing 235; formatting and staging 125; encoding and sending 345; fetching 135; collection
60; the compilers 110.

A C program measured 3.05 GHz, 170 to 190 ns for a dependent miss, 10 to 12 ns for an overlapped one, and an effective
cache of about 3 MB. So a dozen filters are at their floor. An event moves about 2 KB through the cache, so nothing of a
task survives the slices of fifteen others.

## Changes

| Change | Gain by itself |
| --- | --- |
| Tasks with a backlog run one at a time, and fetch 1 MiB each † | 12% of the CPU time without the compilers |
| The same with 2 MiB | 3% more |
| Six store methods are never inlined † | C2: 7.1 to 5.2 s in the first 13 million events. The processor had been compiled six times or more, for half a second each |
| Compress each LZ4 block as it fills, in larger batches; scan for anchors a word at a time; parse in the fetched array; format 8 digits at a time; one copy of a total less (measured together) | 8%; nothing in a pair without the exchange. Sending fell from 167 to 95 ns, in profiles of 4,000 and 3,200 ns |
| One index for the memtable and both uncommitted layers, and prefetches of 128 instead of 32 (measured together) | 2% of the task thread, and nothing of the total. A seal no longer repeats a group's probes |
| Keep an LZ4 template up to 1.3 times the library's size, not 1.2. Real results are near 1.2, so it was learned again three times a second | 58 ns together with the first row below; about half each in the profile |
| Compare known field names instead of scanning them, and encode a total's key once (measured together) | 61 ns of 1,670 |
| Skip fixed-size entries in a block search, and compare short keys by words (measured together) | 8% of the task thread in a retry storm, 1% on one partition |

## What failed

| Attempt | Result |
| --- | --- |
| Send large commit records uncompressed | 1% less CPU, but 29.0 changelog bytes per ID instead of 23.6. Reverted |
| Limit only a batch's compressed size | A bug: a broker checks `max.message.bytes` again after converting to the topic's `compression.type`. `KafkaLogIT` now covers it |
| The full checkpoint interval for a task with a backlog | Nothing: the memtables' memory starts a flush at about the same size. Reverted |
| Input queues of 48 MB with 48 slices per task † | 24% without the compilers, but 70% more collection, a step of a second, and memory that the limit lacks |
| `UseAVX=2`; `AllocatePrefetchInstr=3` †; no loop unrolling † | Nothing |
| No uncommon traps † | 8% more on the task thread |

We guessed that the host disables speculative store bypass, because a stall that is removed tends to reappear in the next
method. The C program showed that it does not.

## Other workloads

Two million live IDs, from an empty state, 16 to 26 s after the start, with a profiler attached and without the last change.

| Workload | Commit bd82b47, events/s | Now | Largest part |
| --- | --- | --- | --- |
| Retry storm | 192,000 | 249,000 | Block reads, a fifth. A small run's dictionary is a second read |
| One partition | 152,000 | 222,000 | Cache misses on 100,000 merchants, and flushing their totals |
| IDs of 128 characters | 94,000 | 127,000 | Flushes, of which a third is the first touch of the page cache |

2,048 partitions were not measured: with 8,206 partitions in all, the broker exceeded the limit of 20,000 open files. With
512, both builds stayed below 10,000 events/s after 30 s with their cores half idle. The broker had just created
thousands of partitions on two shared cores. [many-partitions.md](many-partitions.md) has the later analysis.

## The hot merchant

The missing rate was the load generator's. A request has one batch per partition, and its batches were 16 KiB. Commit bd82b47
showed 78,000 events/s with a p99 wait of 232 ms, so the worker had no backlog. With batches of 128 KiB, 152,000 events/s
were offered and 154,000 processed, at 0.60 cores, with a p99 of 295 ms; no other partition waited over 456 ms. These
results were checked. The benchmark now reports the offered rate.
