# State beyond the memory

**Problem.** No worker had run with more than 300 million IDs, or with a state much larger than its page cache. The store's own benchmark showed a cliff, 11.7 µs per event with a quarter of the filter memory, and batched reads of totals had never shown a gain.

**Method.** `attest bench throughput`, one worker on one core, 16 partitions, every result checked. The billion IDs ran on an idle machine with 32 cores and 125 GB. The rest ran on virtual machines with 4 cores and 16 GB, where an uncached read costs about 30 µs of CPU time. [Sizing](../docs/sizing.md) has the final figures and the commands.

## A billion IDs, before any change

22.3 GB, all of it in the page cache. Each task had 7 to 16 runs above 1 MB.

| Heap | Events/s (n=3) | Peak resident | Longest pause | At 2,500 events/s (n=1) |
| --- | --- | --- | --- | --- |
| 6,000 MB | 408,000 to 424,000 | 4.5 GB | 94 ms | 0.17 cores, p99 127 ms |
| 1,200 MB | 51,000 to 54,800 | 1.0 GB | 109 ms | 0.19 cores, p99 128 ms |

So size alone costs little. The cliff is the filter memory: 1.7 words of 8 per line were affordable, that was rounded down to 1 in every run, and each run then sent 39% of all lookups to its file. With 16 threads, the parallel collector paused the 6,000 MB heap for up to 602 ms.

## Changes

Versions ran alternately on one state, which grows a little with each run.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Words go to the run where they save most reads per byte, so small runs keep whole filters and nothing is rounded away | `bench store`, 100 million IDs, 4 tasks, a budget of 72 MB as for a billion by default (n=3) | 11.9 to 16.0 µs | 6.1 to 8.5 µs |
| The same | A budget of 150 MB (n=3) | 2.9 to 4.7 µs | 1.8 to 2.4 µs |
| The same, with all other changes since bd82b47 | A real worker, 270 million IDs, a budget of 200 MB (n=3) | 34,100 to 39,000 events/s | 76,700 to 113,000 |
| Announced keys of a key-value store are read in parallel, 128 at a time | `large-totals`, 3 GB of state, 0.6 to 1.0 GB of page cache (n=2) | 20,500 and 21,500 events/s | 31,800 and 33,400 |
| The whole group of up to 512 instead | The same (n=2) | 31,800 and 33,400 | 38,000 and 39,200 |
| Pages of the newest runs come first, the first pages are reserved ahead of the set's filters, and missing pages are read in parallel (measured together) | The same with a heap of 400 MB and 0.3 to 0.6 GB of page cache | 17,500 to 22,500 (n=3) | 23,700 and 26,100 |
| The last two together | The same state, cached, with a budget of 130 MB (n=2) | 22,000 and 22,200 | 41,300 and 44,900 |

- The whole group is read only when a quarter of a chunk's keys are missing, so a store that fits its cache makes no second pass over the index. With the heap of 400 MB that version gave 32,500 events/s (n=1).
- Pages had the same share as filters. At 5 GB, where filters lose one word at almost no cost, a tenth of the pages were read again and again: 15% of the processing after a restart.
- With 7 words in memory, a candidate goes straight to its data block. By calculation that is 3 reads per 100 events instead of 5; it was not timed.

## 5 GB in the default heap

With 230 to 270 million IDs (5.1 to 6.0 GB) and no setting changed, commit 01ab685 drained 389,000 to 401,000 events/s on one core with a peak of 1,393 to 1,398 MB resident (n=3). Nothing needed fixing. This and the next two sections ran on 2 to 4 cores of the 32-core machine, whose load average reached 57 to 95 in the later series.

## Fewer runs when the filters do not fit

With a fifth of the filter memory, half of all time went into about two reads of a filter block per event. The false positive rate depends only on the bits per entry, so it is the same for one large run as for each of eight generations. Rewriting all finished generations whenever one ends costs 8 merges of 50 ns per entry, and saves 1.6 reads of 2 to 4 µs.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Below half of the filter memory, finished generations are merged with each other. Their filter is built in a temporary file, because it exceeds the memory | One table with 384,000 expiring IDs and a fifth of its filters: reads per absent ID, averaged over two generations | 2.79 | 0.48, at worst 1.10 |
| The same | The same: bytes written per ID | 64 | 200 |
| The same | `bench store`, 50 million expiring IDs, 16 tasks, a budget of 34 MB (n=3, side by side) | 7.96 to 8.12 µs, 23.3 to 23.9 B per ID | 3.69 to 4.58 µs, 24.4 to 25.4 B |
| The same | 70 MB, which is 44% of the filters. So the threshold is near the break-even point | 2.99 to 3.15 µs | 2.59 to 3.34 µs |
| A filter can hold a word for only some of its lines. One word of a merged run is over half of its set's memory, and rounding down left it none | The first workload, in quarters of a word; the code uses eighths | 0.48, at worst 1.10 | 0.38, at worst 0.63 |
| Both | A real worker, 270 to 300 million IDs, a budget of 200 MB (n=3; one after the other, since the merges change the state) | 61,000 to 78,000 events/s | 118,000 to 127,000 |

- In the real worker, reads fell from 8 to 1.7 µs per event. Merges took 1.0 µs and compilers 0.9; the rest is the usual path on a loaded machine.
- With the first change alone it gave 48,000 events/s while it first rewrote its state, and then 69,000 to 96,000, while builds shared its broker's core.
- Its peak resident size rose from 0.8–0.9 GB to 0.9–1.4 GB under the same heap limit, probably because resized filters are garbage in the old generation. A filter is limited to an eighth of the budget, and large ones are resized one at a time.
- A run of many generations expires late, so it is rewritten once a quarter of a window of it has expired, or half a window if the filters fit.
- Merging the newest generation's tiers without delay did not change the reads of the test's worst case. Reverted.
- Reading 256 bytes of a filter instead of a block needs checksums in memory. By calculation it gains a factor of 1.4, and nothing if the file is not cached. Not built.
- A memory map would make a cached read nearly free. It was not built: a page fault in Java code delays every safepoint, so a slow disk would stop the heartbeats, an I/O error would be a signal instead of an exception, and Java 17 frees a deleted mapped file only at a garbage collection.

## Totals beyond the memory

Filling 100 million totals through payments takes the peer too long, so the scenario `Nm-totals` imports them. These runs had 40 million (1.2 GB, and as much again for the record of imported totals). The machine was shared, so its memory could not be limited: a loop dropped random ranges of the state files from the page cache whenever more than 200 MB of them were cached. That omits the kernel's cost of reclaiming memory.

| Budget | Before | After | Kafka Streams |
| --- | --- | --- | --- |
| 300 MB, which about holds the pages (n=1) | 21,900 events/s | | 1,950, results not checked |
| 80 MB, like 360 million totals in the default heap (n=3, alternately) | 14,100 to 15,000 | 17,900 to 24,900 | |

The peer waits for one read at a time. attest's worst gap was a page that did not fit: each lookup read and parsed its three blocks before the chunk. Now the index of a page, about a seventh of it, stays in memory without its filter, so a lookup reads one block. The pages of large runs also load in parallel (measured together).

With 100 million totals (about 2.9 GB; the peer's take 3.3 GB), default settings and the final code, the same loop left attest 500 MB of page cache beside 0.9 GB resident, and the peer 700 MB beside 1.1 GB. attest drained 24,000 events/s (22,500 to 24,500) and Kafka Streams 3,570 (2,800 to 5,260), a ratio of 6.7 (n=3, alternately, all results checked). The shared disk was slow, which hurts the peer more.

A real limit of 2 GB on the idle machine gave 17,500 and 2,560 events/s, a ratio of 6.9, with 8 MiB write buffers for the peer's totals (n=1, checked). Allocating 122 GB of ballast took over three minutes per run, so the series was stopped there.

The rest is CPU time per read. `fio` on the same core took 15 to 22 µs per uncached read with 8 to 32 threads, with or without direct I/O, mostly for context switches and notifications of the virtual device. Asynchronous batches of 128 took 6 µs, but Java 17 cannot submit them without native code.

**The check in `loadBatch` is needed.** The prefetcher stops at the first slot with a key's 32-bit tag. If that slot belongs to an evicted key, it reports a key as missing that has a newer version in memory, and the value from the runs would hide that version. `BatchLoadTest` builds that case.

## 19 GB of UUIDs

One worker without a standby had the brief's share of the state, with real UUIDs: 850 million IDs of 114,000 merchants in 26 tasks, 19,381 MiB on disk. It ran on one core of a 32-core machine with a load average of 80 to 250, and one broker with its log in memory had two others. This is **one run** of a development build of 0.4.0.

- The IDs were imported, with times spread over one window of 7 days. For 12 minutes, 2,500 events/s then advanced event time by two days, so that two sevenths of the IDs expired.
- One event in 20 repeated a random stored ID. The model expected `duplicate` or `accepted` by that ID's age, and skipped IDs within an hour of their expiry.
- No control group limited the memory. The heap was the launcher's 1,200 MB, `memory.budget.bytes` was 2.8 GB, and a loop dropped all state files from the page cache every 5 s. That omits the kernel's cost of reclaiming memory.

**All 1,800,000 results were right**, among them 76,660 retries of live IDs and 12,257 of expired ones. `attest snapshot verify` found all 57 snapshots intact.

| Phase | Peak resident, MiB | Cores | Median of each second's p50; p99, ms | Longest wait, s |
| --- | --- | --- | --- | --- |
| Import, on three cores | 3,038 | | | |
| The first snapshots, 21,530 MiB to a directory in 190 s | 2,680 | 1.0 | 83; 150 | 0.47, after 2.0 at the load's start |
| `kill -9` and restart | 2,605 | | | 5.0 |
| The next two minutes | 2,648 | 0.26 to 0.55 | 68; 120 | 0.15 |
| Expiry, until the state had 14,822 MiB | 2,733 | 0.14 to 0.30 | 64; 113 | 0.27 |

- A snapshot takes the whole core, 9 s for each GB, although it yields to the tasks.
- Event time ran 240 times as fast as the clock, so each batch needed a probe of the partition counts. That was a seventh of the CPU time, which live input does not pay.
- Files expire a generation at a time, so the state shrank in steps, by 24% for 29% of the IDs.

## Inherited tasks

Only the store's accounting had a test. `InheritedTasksIT` now leaves one real worker with 256 tasks, a backlog, and more state to rebuild than its heap holds.

A harder run **died**: one worker with a heap of 400 MB rebuilt 2,048 tasks with 100 million IDs under a backlog, and ran out of heap at task 1,985. Buffers and the fixed memory of those tasks take 120 to 150 MB beyond the stores' budget. Large arrays are allocated only in the old generation, 3/4 of the heap, and a budget of 3/5 left 66 MB of it; the default heap leaves 198 MB. The default budget now leaves at least 160 MB, which changes only heaps below about 1 GB. With that budget the same heap ran all 2,048 tasks while it rebuilt 467 of them, with at most 286 MB live (n=1). The rebuild of all tasks was not repeated.

## The peer's partitions

Kafka Streams opens 14 files for each partition before it has written a table. Under a limit of 20,000, 1,536 partitions failed to open. 1,280 took 17,978 descriptors, which leaves too few for one table per store, so that run was stopped. 1,024 fit.

## Wrong guesses

- **That `MemAvailable` can size the ballast.** After the input had been written it was about 500 MB too low, which gave the first system of each pair more memory. The ballast now subtracts exact counters from the total. The rows above with a limited page cache used the old rule.
- **That 20 s of warm-up is enough.** On a slow core the optimizing compiler took 23% of such a run, which gave 91,000 events/s instead of 215,000 or more.
- **That any limit is fair if both systems get it.** With 1,600 MB, Kafka Streams left 46 MB of page cache, the machine read 600 MB/s, and its rate fell to 9,200 events/s. That run was discarded.
- The first allocation gave a tiny run more than 8 words. The store's benchmark found it, and `SetScaleTest` now has such a run.
