# The hot path

**Problem.** Ten times the peer is about 400,000 events/s on one core: 2.5 µs per event for the whole process.

**Method.** One worker pinned to one core drains 16 partitions from an empty state, with 100,000 Zipf-distributed merchants
and one broker whose data is in memory. Figures cover events 5 to 10 million or 6 to 13 million, so the state is far below
100 million IDs. Every result was checked. The machine had a load of 20 to 80 on 32 cores, and identical runs differed by up
to 1.5 times. So a change was judged in an async-profiler profile, scaled until lz4 compression, which no change touched,
costs 280 ns. Even so, a part varied by 20% between runs.

## Result

Six runs of each build, side by side, with the cores exchanged. Times are each thread's CPU time per event, as medians.

| | Before | After |
| --- | --- | --- |
| Events/s, median (range) | 315,000 (215,000–323,000) | 370,000 (279,000–403,000) |
| Task thread | 1,610 ns | 1,360 ns |
| Commit thread | 510 | 450 |
| Input fetch thread | 340 | 370 |
| Flushes and merges | 190 | 195 |
| Garbage collection | 325 | 125 |
| JIT compiler | 110 | 115 |
| Heartbeats and control | 105 | 85 |

What remains is flat. The largest parts are `KafkaConsumer` (350 ns), lz4 on the output (280), the totals (230), the set's
memtables and open layer (240), and its block reads (120). Decompression is only 35 ns of the consumer's share; the rest
is mostly about ten objects per record. Going below that needs our own fetcher, with its own handling of aborted
transactions and log truncation.

## Changes

| Change | Scaled ns per event, before | After |
| --- | --- | --- |
| Stage outputs in Kafka's record encoding, and encode one partition at a time in one reused buffer | Commit thread without lz4: about 240 | 196, but 245–295 in three more runs |
| Mark output chunks that hold one partition. Finding the end of a span was one dependent cache miss per record | 245–295 | 175–205 |
| Load the totals 32 at a time just before their lookups, not when the group of 512 is announced | Prefetch and get: 320–350 | 190–215 |
| Load the set's open layer in the same way, and size it from a decaying maximum of its predecessors (measured together) | Add and contains: 185–220 | 125–170 |
| Load a group's input records in a loop of their own | Parsing and grouping: 167 | 150–160, within the noise |
| Load them again 32 at a time before processing | Execution, processor and emit: 320–350 | 205–310 |
| Input queues of 2 MB instead of 8 MB | Garbage collection: 170–220 | 90–105, and about 30 more on the fetch thread |

With the default compilation thresholds, the JIT compiler still used 17 to 22% of the core after 7 million events. The higher
thresholds of `start-up.md` cut its total from 19.5 to 8.6 s, more than any change above gained. Both builds of the first
table have them.

## Wrong guesses and failures

- **A prefetch that is early is as good as one that is late.** The totals still missed the cache after being prefetched. The
  set's probe for the same group lies in between, and touches about 6,000 random lines. We could not tell whether it evicts
  the lines or their TLB entries, because the machine has no performance counters.
- Groups of 128 records instead of 512 gained nothing.
- A commit interval of 400 ms gained nothing: sealing and applying fell by 45 ns, and the larger open layer cost more.
- `AllocatePrefetchInstr=3`, a longer `AllocatePrefetchDistance`, `UseAVX=2` and smaller inlining limits showed no gain.
- Compiler directives that keep cold packages from C2 cut the compiler's total to 11–14 s, less than the thresholds did.
- A pool of output chunks cut collection by 15 ns on one core and by a fifth on four. Reverted: it needs global state,
  memory outside the budget, and a rule against use after release.

## Four threads

| Build, on four cores | Events/s | Collection per event | Cores busy |
| --- | --- | --- | --- |
| Before | 704,000 and 725,000 | 525 ns | 2.9 |
| After | 873,000 and 966,000 | 320–360 ns | 3.0 |
| After, with a heap of 4,800 MB, one run | 1,181,000 | 109 ns | 3.6 |

That is 2.5 times one thread with the default heap, against a target of 3.2. The serial collector stops all four threads,
and their transactions in flight outlive the young generation, which now fills every 100 to 150 ms. The parallel collector
was 7% faster, 1% slower and 9% faster in three pairs of runs that shared one broker, and it lacks `PretenureSizeThreshold`,
so the default stays.

## Steady load

At 2,500 events/s a worker used 0.20 cores in its first minute and 0.14 in its sixth, 0.02 of it for the compiler. With the
default thresholds it used 0.22 and 0.13. The target, a third of the peer, is 0.06 to 0.11. The profile is flat: code that
runs 10 to 40 times a second is compiled late or never. Fetching input is the largest part, at 0.037 cores for 40 requests
a second. A longer `fetch.max.wait.ms` would cut that but add to every record's wait, so it stays at 25.

## At 100 million IDs

Each run starts from the same copy of a filled state and of its broker, and covers events 6 to 12 million. The load average
was 35 to 77 on 32 cores, and one core was always about 10% slower than its neighbours. These are single runs whose results
were not checked; only rows that ran side by side compare.

| Build | Events/s | Task thread, ns | Commit thread | Fetch thread |
| --- | --- | --- | --- | --- |
| With `KafkaConsumer` | 194,000 and 208,000 | 2,220–2,300 | 670–690 | 650–690 |
| Our fetcher, and input read by index | 291,000 and 301,000 | 1,900–1,990 | 550–580 | 130 |
| The same, side by side with the next row | 308,000 | 1,890 | 530 | 130 |
| Template compression, less allocation, and other changes of that half hour | 347,000 and 387,000 | 1,380–1,590 | 330–370 | 100–120 |

Four more runs of that build or a later one gave 296,000 to 409,000. The slowest had 530 ns of compilation.

The last build against the released one, on events 5 to 10 million and with the cores exchanged:

| Events/s | Released | Now |
| --- | --- | --- |
| One core, side by side | 304,000 and 317,000 | 410,000 and 364,000 |
| One core, a slightly earlier build, with a cold page cache and Maven on the next core | 235,000 | 206,000 |
| Four cores, in turn, over later events | 691,000 | 1,345,000 |

The compiler still took 200 to 430 ns per event of the new one-core runs.

### LZ4 from a template

The library was already the native one. Most of its time goes to hashing positions inside IDs and numbers, which never
match. On synthetic 191-byte results:

| Compressor | ns per record | Bytes per record |
| --- | --- | --- |
| The library | 208 | 77 |
| **Scan for each constant part, and match against the previous record** | **67** | **88** |
| Also select the earlier record by the next four bytes, such as the same merchant | 179, beside 296 for the library | 85 |

So brokers store 14% more of an output that arrives at 64 or more records per partition and transaction. Smaller batches,
and records that the template compresses a fifth worse than the library, as in a retry storm, stay with the library. The
first two versions reached only 108–114 bytes: a match that ran through the next anchor made the scan skip a record, and
the most frequent word of a constant part was one that occurs twice per record.

### Allocation

A profile showed 1,960 bytes per event. Kafka's LZ4 stream and its growing output took 225, the result's array 204, the
growth of commit sections 80, and the copy of empty headers 40. All four are now reused or sized in advance. Their gains
were not timed separately.

### Four threads

| Collector and heap, one run each | Events/s | Collection per event, ns |
| --- | --- | --- |
| Serial, 1,200 MB | 1,004,000 | 173 |
| Serial, 2,100 MB of which 1,200 young | 1,213,000 | 76 |
| Parallel, the same sizes | 1,416,000 | 102, on four cores |
| Parallel, 3,000 MB of which 750 young, with the later build | 1,289,000 | 334, on four cores |

The last row's pauses reached 97 ms, probably because promotion touched 2 GB of new pages. The script gives four threads
2,400 MB, and keeps the young generation at a quarter so that the stores' budget fits the old one whatever `-Xmx` is.

### What did not help, and what remains

- Lower inlining limits halved the compiler's time and cost up to 17% of the rate. A rare branch in a store discards the
  whole compiled processor, 40 to 60 KB of code that takes about a second to compile, up to six times. Keeping the stores
  from being inlined there was within the noise in one run, and is not adopted.
- A duplicate that is on disk costs 4 to 11 µs: the block, a linear search of it, and often a read of the key dictionary.
  That is the gap in a retry storm.
- Reading a group's missing totals in one parallel batch gave 116,000 events/s against 132,000 without, in one pair with
  9 million merchants and the state files dropped from the page cache in a loop. Files that small are probably cached again
  at once, so this does not test totals larger than memory. [Large state](large-state.md) has that test.
- Batches of a topic that did not shrink by a tenth now suspend its compression for eight times their size. With
  128-character IDs the library took 380 ns per event, presumably on the changelog. The gain was not measured.
- At 2,500 events/s a worker used 0.16 cores in its first minute: tasks 0.034, commits 0.029, compilers 0.026, fetches
  0.021, and control 0.011. A request costs about 0.7 ms in code that is still interpreted.
