# Scans, timers, windows, joins and repartitioning

**Problem.** A velocity rule on range scans ran at 26,000 events/s, no faster than untuned Kafka Streams. The target was three
times a tuned peer, for five kinds of job.

**Method.** `attest bench jobs`, with async-profiler on the timed backlog. Each figure is one run on a 32-core machine with a load
of 20 to 190. The peer's own runs differed by up to 1.7 times, so the shares of a profile say more than the rates. "Small" is
1,000 keys, and "large" a million.

## Changes, in order

| Change | Job | Events/s before | After | Profile |
| --- | --- | --- | --- | --- |
| A two-level tree of keys in place of merged arrays; cursors that copy nothing | Scans, large | 26,000 | 32,000 | The warm-up changed too, so the gain is unproven. Seeks in runs were still 29% |
| [No index for a time to live](event-time.md); merges that seeks pay for; scans drop tombstones | Scans, large | 32,000 | 44,000 | Expiry fell from 13% to 8%, and point lookups from 15% to 9%. Not timed one by one |
| The same | Scans, small | 38,000 | 54,000 | |
| A cache of scanned chunks, with a binary search | Scans, large | 44,000 | 69,000 | File I/O fell from 21% to 4% |
| The first page has the size that recent scans used; no tombstone before a blind insert; overlapping loads | Scans, large | 69,000 | 92,000 | Includes a cheaper checksum of versions, and a lower load |
| Prefetching of store keys that end with the record's key | Join, large | 154,000 | 244,000 | Lookups fell from 17% to 11%. Both rates can include the waits of the next row |
| Merged inputs always get their first batch | Join, small | 33,000 | 578,000 | Waiting, which no CPU profile shows |

**The worst result was not in the store.** Long fetches of two partitions filled the 8 MiB of fetch memory, while their tasks
waited for the other input. Only the eviction timeout ended that, so results came in bursts 0.9 s apart. A hint from a blocked
task would have starved the tasks without any batch, so every empty merged cursor may now fetch an equal part of the limit.

## Tuning the peer

| Job | Store | Events/s |
| --- | --- | --- |
| Windows, small | Cached window store; cached key-value store; the latter in memory | 63,000; 231,000; 263,000 |
| Windows, large | Cached window store; cached key-value store; uncached window store in memory | 51,000; 46,000; 119,000 |
| Join, small | Cached RocksDB; in memory, cached and uncached | 191,000; 232,000 and 187,000 |
| Join, large | The same | 73,000; 71,000 and 134,000 |
| Scans, small | Window store on RocksDB; in memory, where a fetch visits every timestamp | 40,000; 11,000 |

Its write buffer size, its transactional stores and the DSL's window operators were not compared.

## Wrong guesses

- That sorting and copies were the cost of a scan. A block read from the page cache cost more, and there was one per run.
- That 25 s warm a JVM on one core. The compiler then still took 25 to 50%, so the warm-up now has more cores. It still takes
  about a tenth of attest's timed backlog.

## Not reached

Scans run at 1.8 to 2.7 times the peer, and their profile is flat. With skewed keys, the seeks in cached runs take 14%, the tree
11%, merging and copying entries 12%, writes 11%, flushes and merges 11%, and expiry 8%. Much of each is a chain of dependent
cache misses. The peer drops a whole segment where attest deletes each entry, because its digest must follow.

Timers and tumbling windows on large state are no faster than in the first release: 154,000 and 277,000 events/s against 159,000
and 274,000, measured some minutes apart. Hopping windows on small state reach 2.8 times the peer, and were not profiled.

Not built: a range filter for each run, which does not help a key with entries in all of them; and an ordered index of the whole
cache, which would skip the runs until the state outgrows the heap, and then gain nothing.
