# The first profile of the whole path, and how we benchmark

**Problem.** `first-working` drained a backlog at 142,000–159,000 events/s on one core, beside 35,000–44,000 for Kafka Streams: 4 times the peer, against a target of 10. [hot-path.md](hot-path.md), [transaction-writer.md](transaction-writer.md), [key-value-store.md](key-value-store.md) and [start-up.md](start-up.md) have the later changes; [performance](../docs/performance.md) has the result.

## Roofline

One event is 63 compressed bytes in, and a result of about 170 bytes before compression and 24 changelog bytes out. A dependent DRAM miss cost 225–350 ns on this virtual machine, so a path with six serial misses alone would use the whole budget of 2,500 ns.

| Step | Floor, ns | Basis |
| --- | --- | --- |
| Fetch: socket copy, checksum, lz4 | 70 | Decompression measured at 35; the rest estimated |
| Parse | 60 | Estimated: 90 bytes, a word at a time |
| Probe, apply, flush and merge the set | 200 | The store prototype's roofline, which predates the product |
| Read and write the total | 50 | Estimated: two misses, overlapped |
| Format the result and the commit record | 60 | Estimated |
| Produce: lz4, checksum, socket copy | 330 | lz4 measured at 280; the rest estimated |
| **Sum** | **770** | 1.3 million events/s |

## What the first profile showed

Shares of one core, 25 to 35 s after the start: the compilers 32%, the collector 22%, the task thread 17%, fetching 11%, producing 9%, flushes 5%. The product's own logic was the smaller part.

| Change | Evidence | CPU per event, side by side on a loaded machine, one run each |
| --- | --- | --- |
| None | | 10.7 µs |
| Stage outputs in byte arrays | A `ProducerRecord` is five objects that wait up to a commit interval, so every young collection copied them | 9.2 µs |
| Input queues of 8 MB instead of 24 MB | The same for `ConsumerRecord` | 9.1 µs, within the noise |
| Evict an unpolled input cursor after 2 s instead of 200 ms (1 s was adopted) | 500 evictions a minute, each of which fetches and decodes its records again; none after the change | 8.4 µs |

On a quiet machine these three, with the heap starting at its maximum and the other changes of that half hour, gave 195,000–253,000 events/s in three runs that alternated with those of `first-working`.

Two further changes were measured only at a load average above 200, where they cannot be told from noise: prefetching the totals (5.3 to 4.7 µs; `hot-path.md` later found that it came too early), and `MaxTenuringThreshold=1` (4.7 to 3.8 µs, in a run that also had smaller survivor spaces).

## Wrong guesses

- **The parallel collector**: 161,000–221,000 events/s against 195,000–253,000 for the serial one, slower in each of three pairs.
- **JDK 25 with compact object headers**: 193,000–237,000, no gain.
- **A write buffer of 4 MB instead of 16 MB**: no gain.
- **That CPU time per event would be immune to other load.** The same build cost 6–7 µs on a quiet machine and 11–22 µs at a load average of 60, through shared caches and because the compiler finishes later. The first touch of a page cost up to 4 s per GB. Only runs side by side, or on a quiet machine, compare.

## The benchmark's design

- **Event time follows the event's index**, one window per `--live-ids` events. With wall-clock timestamps, all IDs would fall into one generation, with one filter to probe and nothing to expire, which would flatter us; and Kafka Streams would write no tombstones.
- **Rates come from the output topic**, not from a system's own counters. Offsets include transaction markers, 20,000 a second at 2,048 partitions, so the records between two samples are read and counted.
- **Checked results are deleted**, or 300 million of them would not fit. The first version deleted up to the exact log end. After `kill -9` of all three brokers within seconds, replicas fell back about 2 s and lost a marker, which held the last stable offset for good. We suspect an emptied leader epoch cache. The benchmark and the product's trimming now keep the last record.
- **A job counts as settled only when its results are prompt.** Kafka Streams with one thread per worker never settled at 25,000 events/s per worker, in five attempts of 4 to 6 minutes.
