# The windowed set

**Problem.** The prototype of `store-engine.md` knew its rate in advance, had one global merchant dictionary, rescanned the newest generation at every start and had no write buffer. The product has none of those conveniences. The targets were 500 ns per event on one core with 100 million IDs, 26 bytes of disk per UUID, and a rebuild of 6 million IDs/s.

**Result.** Disk and memory targets are met. The CPU targets are not, on the machine that we had: 700–900 ns per event, and 2.7–4.4 million IDs/s.

All timings are from `attest bench store` on one pinned core (13 tasks, 4,400 Zipf-distributed keys each, 1% duplicates, every answer checked, generator and background work included) unless they say otherwise. The 32-core machine had a load average of 50 to 200, and identical runs differed by up to 1.7 times. The prototype, run next to the product as a reference, took 510–800 ns instead of its earlier 450–565. Only large differences mean anything.

## Design choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Key dictionary | One in the committed state: it needs garbage collection and its own changelog sweep, and grows without bound | One per commit and one per run, at most 65,535 keys or 1 MiB, and further keys inline. It costs 0.06 B per ID in a run of a million. With a million keys per task, disk rises from 23 to 28–29 B per ID |
| Filters | One shared by the growing generation: its size must be guessed, and it needs a rescan at start or a rewrite at each checkpoint | One per run, stored in it. A finished generation is one run, and the growing one is merged by size tiers. That costs about 3 more probes, and works for any rate, or one stream time for all IDs |
| Entry header | 6 fixed bytes | As many bytes as the run's key count and stamp range need, typically 4 |
| Stored hash | 8 bytes per entry, and a digest that proves nothing about the key | Recomputed at each flush and merge, which therefore verify the digest of what they read |
| Too little memory | Evict whole filters: each one evicted costs a read per event | Keep the first *w* of the 8 words of every line, and check the survivors against the filter on disk. Running tasks come before standbys |
| Rebuild | A separate bulk path | The memtable builds its index only at the first lookup, so a rebuild appends, radix-sorts and writes. It skips tier merges below 32 runs |
| Parallel reads | A pool for all reads: a handoff costs more than a cached read | The caller reads and times each read, and adds threads after two slow ones. The simulated file system reads inline |

## Roofline

| Part | Measured unit cost | Per event |
| --- | --- | --- |
| 12 filter lines and 2 memtable lines | 5.4 ns per overlapped miss with huge pages, 13 ns without | 76 ns |
| 0.02 block reads | 2.6 µs cached, 107 µs uncached | 52 ns |
| 40 bytes written | 0.8 ns of CPU per byte | 32 ns |
| Parsing and hashing | estimated | 35 ns |
| Total | | about 200 ns |

The last profile is flat. Before the final merge change, its largest parts were merges 14%, flushes 12%, filters 11%, block reads 9%, the generator 8%, the memtable index 8%, apply 7%, the JIT compiler 6% and `add` 6%.

## Changes

| Change | Gain by itself |
| --- | --- |
| First version | 1,800–2,100 ns per event |
| Test one filter word per pass over the survivors, not all words of each survivor | 11 filters in isolation: 870 to 450 ns. Java arrays are not aligned to cache lines, so reading a whole line was a second miss |
| One array per filter instead of 4 MiB segments | In isolation: 450 to 340 ns. A filter is at most a 16th of the memory budget instead |
| A loop that only loads, after a loop that computes the offsets | In isolation: 320 to 236 ns, where the loads alone take 215. With the two above: 1,290–1,470 ns per event |
| Memtable index of 8-tag groups, and arrays sized from their predecessor (measured together) | 1,140–1,280 ns |
| Dictionaries of large runs in memory, and a reused block buffer (measured together) | Block reads from 11.0% to 9.2% of the profile |
| Skip a tier merge when the generation ends before it pays | 53 to 40 bytes written per ID, 1.5 more runs; 1,050–1,170 to 765–855 ns, run side by side |
| Parallel uncached reads | 107 to 27–37 µs per read. With the files evicted from the page cache five times a second: 3,950–4,240 to 2,770–2,870 ns per event |
| `-XX:PretenureSizeThreshold=1m` with the serial collector | Longest pause while 400 MB of filters load: 560–670 to 165 ms |

## What failed

- Decoding and hashing a chunk of entries ahead of the merge loop, to shorten its dependency chain: 43–59 ns per entry before, 46–56 after. Reverted.
- Indexing each entry while applying it, to save one hash: apply and lookup together rose from 203–246 to 254–277 ns, because the misses no longer overlapped. Reverted.
- Allocating a memtable at its predecessor's size at once was about 15 ns faster, but tasks whose rate had dropped could hold memory that no budget counted. Arrays now grow by a factor of 4 towards that size.
- One descriptor per run failed at 2,048 tasks under a limit of 20,000. `DescriptorCache` now keeps 2,048 open.
- The first merge policy would have rewritten a large run at every flush, both in an import in descending order and for runs at the size limit. `SetScaleTest` covers both.

## Other workloads

These ran before the final merge change, except the first three rows.

| Workload | ns per event | Disk bytes per live ID | Changelog bytes per ID |
| --- | --- | --- | --- |
| 100 million IDs, commits of 5,000 | 700–900; 1,160–1,470 while the JIT compiler warms up | 23.4 | 21.5 |
| The same, commits of 20 | 1,200 | 23.5 | 34.1 |
| Rebuild of 16 million IDs from commits of 20 | 224–370 | | |
| 200 million IDs, budget 800 MB (1.16 GB peak resident) | 960–980 | 22.7–23.7 | 21.5 |
| The same, budget 300 MB and 150 MB | 2,850 and 11,700 | 23.8 | 21.5 |
| 26 million IDs, as in all rows below | 770–810 | 22.9 | 21.5 |
| One stream time for all | 590 | 23.1 | 21.5 |
| Half of the events retry a recent ID | 350–500 | 24.7 | 22.5 |
| Half of the events retry any live ID | 2,600–3,300 | 24.9 | 22.5 |
| IDs of 16 and of 96 bytes | 600–750 and 1,540–1,770 | 24.0 and 114 | 22.5 and 102.5 |
| A million keys per task | 930–1,370 | 29.3 | 25.7 |
| 2,048 tasks, commits of 20 | 4,300 | 32.9 | 33.8 |

From opening the directory to a sealed commit on each of 13 tasks, in a new JVM on two cores with a cold page cache: 370–490 ms at 50 million IDs, 390–530 ms at 200 million, and 110–160 ms with no state, which is mostly class loading. The target was 200 ms.

## Can the model test fail?

Of its 32 seeds, these failed when one rule was removed: 31 without the key comparison, 16 without the search of earlier blocks with an equal prefix, 28 without the expiry floor, 32 when a batch keeps its results across a seal, and 23 with a rebuild start 20 s too late.
