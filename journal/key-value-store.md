# The key-value store

**Problem.** Totals, timers and windows need point reads, scans and more data than memory. The main job does one get and one put per event, with a budget near 150 ns. Totals in RocksDB added 1.2-2.5 µs per event in a prototype that predates the product.

**Method.** A throwaway driver on the real store and file system: one get and one put per event, 20-byte keys, 16-byte values, a commit after each batch, background jobs on the same thread, and the sum of all values checked at the end. Figures are thread CPU time per event, the range of three to nine repetitions. Compared versions ran side by side. The 32-core machine had a load average of 30 to 190, so only large differences count.

## Version 1: one object per key

A chained hash table of cells. Each held the open, sealed and committed value, so that one probe served all layers. A `TreeMap` of the dirty cells existed while a store was being scanned.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Index pages take a share of the filter memory, and readers keep their last chunk and position (one change; the load also fell between the two runs) | 5 M keys, 128 MB budget, uniform | no result in 150 s | 12-16 µs |
| The same | scan of 10 entries | 12.7-14.1 µs | 5.3-6.5 µs |
| The same | queue: put, scan first, delete | 15-17 µs | 9-10 µs |
| Flush sorts 4-byte digits packed into longs, not pointers | 400,000 keys, background time only | 1.5-1.9 µs | 1.0-1.3 µs |

Pages first shared the entry cache's pool. Entries filled it, so no page was ever admitted and each miss read a page of every run.

**Wrong guess:** that the number of probes mattered most. With 440 keys the path took 43-51 ns, and with 13 tasks of 4,400 keys 240-290 ns: dependent cache misses are the cost. The real worker showed a second one. With 560,000 keys per task, cells survived young collections, whose median pause was 190 ms.

## Version 2: a log of versions in byte segments

One array of longs maps a key to its latest version, in an append-only log of 16 KB segments. Layers are address ranges, so applying a commit moves one boundary, eviction moves another, and a seal reads memory in order. Keys are sorted only when a scan needs them.

| Workload | Objects | Segments |
| --- | --- | --- |
| 400,000 keys, uniform | 2.8-3.9 µs | 1.3-1.8 µs |
| 16 tasks of 560,000 keys, skewed | 2.5-3.8 µs | 1.4-3.2 µs (the slow runs include sweeps) |
| Queue | 7.3-8.9 µs | 5.0-7.1 µs |
| 13 tasks of 4,400 keys, batches of 5,000 | 246-335 ns | 235-268 ns |
| The same, batches of 20 | 607-947 ns | 553-786 ns |

It costs memory where few keys change often, since each commit adds a version: 213 MB of heap against 19 MB in the 4,400-key case. Limiting the cache to 16 times the live size left 122 MB, nearly all of it memtable. A copy that replays overwrites versions in place.

With 560,000 keys per task, over half of the remaining time was `pread` on cache misses. Lending idle filter memory to the cache gave 0.9-1.8 µs against 1.3-2.3 µs, for 690 MB of heap against 220 MB under a budget of 1 GB.

## Not reached

The hot case stayed at about 220-240 ns, not 150, without prefetching: the index slot and the version are two dependent misses. Beyond memory (5 M keys, 128 MB, files in the page cache), an event took 6.3-7.6 µs with uniform keys and 2.2-2.9 µs with skewed ones. A scan at a random position reads one block of every run.
