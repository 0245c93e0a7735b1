# Rebuilding through Kafka

**Problem.** The target was 3 million IDs/s on one core, from a changelog of 20-event commits. **It is missed: we
measured 0.75–0.85 million**, JVM start included.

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

## Not tried

- Skipping key-value deltas before the last complete sweep would save up to 170 ns. The manifest has one base sequence
  number for all stores, so an interrupted rebuild would need a new field to know that it is incomplete.
- Fetching on the protocol, as transactions are written, would avoid the consumer's objects and stream per batch.

## The set's hash has no seed

It orders runs and enters the digests of commit records, so all copies of a task must share it. A seed would have to be
part of the changelog format. Seeding only the memtable's index would not help against pairs with equal 64-bit hashes.
A producer that crafts such IDs can slow its partition down; answers stay right, because full pairs are compared.
