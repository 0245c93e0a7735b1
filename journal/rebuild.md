# Rebuilding through Kafka

**Problem.** The target was 3 million IDs/s on one core, from a changelog of 20-event commits. The first release
reached 0.6–0.85 million, JVM start included.

## The first release

The changelog had 30 million UUIDs and their totals over six days, on 12 tasks of 4,400 Zipf-distributed keys. The store
wrote the commits, and a tool put each into a broker's log file as a compressed transactional batch and a marker. The
worker was pinned to one core of a machine at a load average of 50 to 70. A rebuild verifies hashes and digests.

| Part, before any change | ns per ID |
| --- | --- |
| `KafkaConsumer`: socket, checksums, lz4, two batches per commit | 285 |
| Compilers (fixed cost) | 190 |
| Key-value apply, and its flush | 145, 25 |
| Set apply: key dictionary, and entries | 95, 45 |
| Set flush, and merges | 120, 60 |
| Collector | 65 |
| Decoding and hashing commits | 60 |
| Start-up, heartbeats, manifests and the rest | 250 |

The target allows 333 ns, and the consumer alone nearly uses that.

| Change | Gain by itself |
| --- | --- |
| Slices of 4 MiB instead of 256 KiB while no task of the thread runs | The task thread from 12.8 to 9.9 s. Relative to the unchanged fetch thread, from 1.45 to 1.24 (one run each) |
| On top of that, batched loads of key-value versions and dictionary keys | 1.18 and 1.19 on the same scale, about 1% of the total. Reverted |

## The second attempt

`bench recovery --faults disk-lost` now runs the real program on the real input, 20 events at a time, and writes the
broker's segments itself; a worker with a 2 ms commit interval had still written 240 events per commit. The changelog has
30 million IDs on 12 tasks, 1.6 GB. The worker had one core of a machine at a load average of 20 to 65, on which a loop
of fixed work varied by a factor of 1.9. Times run from `exec` to the last verdict.

| Change, in order | Seconds | Gain by itself |
| --- | --- | --- |
| The first release | 42 | Its stall under load, with results checked, was 51 s |
| Skip key-value sections before each store's last complete sweep; no merges until the end | 28 | Key-value apply from 155 to 12 ns per ID; background threads from 250 to 165 |
| Flush through 128 KiB partitions; reuse arrays and names; batched dictionary loads | 30 | Within the noise. A loop of apply and flush: apply from 47–166 to 37–66 ns, because it no longer faults in fresh pages; flush unchanged |
| The protocol fetcher | 22–28 | Fetching and decompressing from 240–330 to 130–170 ns |
| A flush bypasses the merge tree | 19–29 | 5% of a flush |

**The target is missed at this size: 1.0–1.6 million IDs/s.** The best run, of 19.2 s:

| Part | ns per ID |
| --- | --- |
| Compilers (fixed, 3.2 s) | 105 |
| Start-up, the wait for the lost worker's failure timeout, heartbeats (mostly fixed) | 130 |
| Fetch thread: socket, checksums | 75 |
| Task thread: lz4 streams 50, hashes and headers 25, key dictionary 50, entries 30, the rest 40 | 195 |
| Flushes | 135 |

A quarter of the task and flush threads' samples are in code that C2 has not compiled yet. The deferred merges then cost
another 1.4 s or more. No run was larger than this, and none had a quiet machine.

Stalls under a load of 2,500 events/s, with all results checked. The two builds ran one after the other, not alternately.

| Changelog | First release, s | Now, s |
| --- | --- | --- |
| 30 million IDs, 20 events per commit | 51.5 | 21.3, 22.6 |
| 2 million IDs, 20 events per commit | 11.2–17.3 (3 runs) | 10.2–11.4 (3 runs) |
| 15 million IDs, 2,000 events per commit | not run | 11.9, 12.9 |

So about 10 s are fixed, nearly all of it CPU time of a new JVM, and each further ID takes about 400 ns.

### Skipping needs no new field

A key-value store's manifest section already names its first applied commit. A rebuild sets that to the sweep's start
before it gets there, so a resumed rebuild goes on skipping, and the manifest's export flag now means "partial" for both
reasons. The first release would apply the remaining sections, which is also right.

The last commit can be a later owner's, behind this worker's barrier. The copy is then incomplete at the barrier, which
would be taken for a damaged log. So the barrier counts as passed only once that commit is applied.

### What did not help

- Wrong guess: that a flush waits for memory. Partitions of 32 KiB and prefetching changed nothing. Its time doubles
  together with that of any other loop when the machine is busy, so it is bound by instructions.
- One flush at a time: 17 and 21 s against 21 and 25 s, but the compilers' time fell in proportion, so most of it was
  noise. It would make a slow `fsync` the limit. Not adopted.
- Not tried: decompressing lz4 frames without a stream per batch (about 25 ns), a dictionary with one cache miss per key
  instead of three (about 15 ns), and rebuilding one task at a time for larger runs.

## Running tasks during a rebuild

One core, 2,500 events/s, waits of the tasks that ran before; one run each. The gain includes the restore budget's time
limit and the fetcher.

| The worker rebuilds | p99 before, ms | During, ms |
| --- | --- | --- |
| Standbys, first release | 138 | 249 |
| Standbys | 134 | 159 |
| Six tasks that it owns | 138, 140 | 271, 215 |

In the last row the long waits come when a rebuilt task starts: it verifies its totals (14 ms), indexes its memtable
(13 ms) and processes its backlog, while C2 recompiles. The first of those runs also had a full collection for class
metadata, which `-XX:MetaspaceSize` now prevents.

## The set's hash has no seed

It orders runs and enters the digests of commit records, so all copies of a task must share it. A seed would have to be
part of the changelog format. Seeding only the memtable's index would not help against pairs with equal 64-bit hashes.
A producer that crafts such IDs can slow its partition down; answers stay right, because full pairs are compared.

## At 100 million IDs

On a machine that ran nothing else, five checked rebuilds from 20-event commits took 43.2 to 62.0 s on one core: a median
of 2.0 million IDs/s. Kafka Streams rebuilt 5 million IDs there at 106,000 a second. The target of 3 million is missed.

## The third attempt

The machine's speed varied by a factor of 1.7 within minutes, at a load average of 20 to 70 on 32 virtual cores. A random
load took 16 ns from 256 KB and 190 ns from 64 MB, and the first touch of memory about 5 ms per MB.

### Timeline before any change

30 million IDs, 25 s. The only wait is one failure timeout; the search for the rebuild start does not show.

| From, s | Step |
| --- | --- |
| 0 | JVM start and the checks on Kafka |
| 1.1 | The lost worker's failure timeout |
| 2.3 | Placement. All 12 tasks rebuild; C2 reaches the flush after 8 s and the batch filter after 12 s |
| 18 | The first task runs. From here on the rebuild gets about half of the core |
| 25 | The last task runs |

The 10 s that were called fixed are those 2.3 s, C2 (3.2), C1 (1.4), uncompiled code (about 3), and page faults (2 to 3.5).

**Floor.** With warm code, the work that the formats require takes, in ns per ID: socket 12, checksums 5, lz4 15, commit
hash 11, hashes of keys and pairs 20, filter 6, file writes and syncs 15. That is 85 ns, or 12 million IDs/s. The
rest is parsing, the key dictionary and the sort.

### Changes

Single runs unless a count is given. None changes a format or drops a check.

| Change | Gain by itself |
| --- | --- |
| `BatchView` reads batch headers in place, and the filter copies once | Filter from 17 to 11 ns, and from 37 to 18 in a new JVM's first 10 million IDs; unpacking from 40 to 29 |
| A flush hashes, sorts and writes each partition in separate loops | From 81 to 68 ns (3 runs) |
| Partitions of 32 KiB instead of 128 | 5% of a flush (9 runs) |
| Key lookups in short loops, and a scan of the dictionary after lookups of a quarter of its size | Reading keys from 51 to 35 ns. The loops alone were within the noise |
| `dontinline` for the steps of applying | C2 from 4.0 to 2.1 s. It had compiled `readEntries` twice to 20 KB, and `applyCommits` to 35 KB |
| Cached store definitions, explicit `equals`, a varint loop that C2 does not unroll | Not timed alone. Comparisons of names, definitions and hashes were 8 to 16 ns |
| Memtable arrays have few lengths, and decoded arrays are reused | The old generation held 540 MB after 30 million IDs, and now about that after 70 million |
| No merges while any owner is rebuilt | Not timed alone. A merge costs about 100 ns per ID, and began while other tasks were still stalled |
| One poll reads a whole large response | The fetch thread from 0.46 to 0.40–0.46 of the task thread's time |
| Changelog responses of 4 MiB | From there to 0.34–0.39 |
| Owners' rebuilds get slices by their remaining bytes | Verdicts came from 29 to 43 s, and now from 39 to 41 s |
| Queued arrays are reused | Collections in the first 22 s from 2.2 to 0.7 s, with a young generation of 64 MB |

**Ending together is a trade-off.** The first running task brings commits, input fetches and their compilation. In
alternating runs the longest wait was 45.2 and 54.4 s without the slices, and 48.0, 43.0, 41.1 and 40.3 s with them, which
is within this machine's noise. The first task waits up to a third longer. A task with less than a quarter of the
largest one's bytes still ends earlier. If the fetches are the limit, the slices have no effect. Without a measured gain, they were later removed.

### Result

100 million IDs in 20-event commits, one core, JVM start included, under 2,500 events/s, all results checked. The builds
alternated on one changelog.

| Load average | Previous build, s | Now, s |
| --- | --- | --- |
| 38 to 56, without the 4 MiB responses and the reuse of queued arrays | 65.5, 59.3, 49.6 | 48.0, 43.0, 41.1, 40.3, 33.1 |
| 22 to 72, on a slower host | 76.9, 71.1, 68.5 | 53.7, 52.9, 55.4, 52.3, 49.1 |

That is 1.3 to 1.4 times as fast. **Only the best run reached 3 million IDs/s, and none 3.2 million.** No run had a
quiet machine. Intermediate builds took 34.3 to 58.8 s. The second series was stopped after its last check.

20 million IDs in commits of 2,000 events gained little: 18.7, 14.9 and 18.5 s against 20.9, 15.7 and 18.2 s, alternating
and checked, at a load average of 36. That case was not profiled.

The set alone, with one dictionary, both builds sharing one core (2 runs, ns per ID for apply plus flush):

| Workload | Previous build | Now |
| --- | --- | --- |
| UUIDs, 20 per commit | 107, 139 | 97, 107 |
| UUIDs, 2,000 per commit | 107, 108 | 94, 101 |
| IDs of 28 to 30 bytes, keys of 36 | 131, 161 | 115, 130 |

What remains of a profiled run of 39 s, before the last four changes: flushes 9 s, the fetch thread 5, compilers 4,
key lookups 3.5, entries 2.3, lz4 and records 2.3, commit hashes and headers 2.2.

### What did not help

- A sleep of 2 ms while a response arrives, to read more at once. The socket's buffer stayed small, and the core idled 5 s.
- Hashing a flush's entries in chunks after the sort, and hashing a section's entries in a second loop: no gain.
- `-XX:LoopOptsCount=5` with less inlining cut C2 from 2.5 to 1.6 s, but it affects all code. Not adopted.
- Wrong guess: that the host disables speculative store bypass. A test loop showed that it does not.
- Not tried: partitioning entries as they are appended, which would save two passes over memory (about 12 ns), and using
  the failure timeout to warm up.
