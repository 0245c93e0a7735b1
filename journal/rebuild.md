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
