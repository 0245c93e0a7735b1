# Fetching without `KafkaConsumer`

Figures come from a shared 32-core machine at a load average of 35 to 90, so they compare options and no more.

## Problem

The consumer cost 350 ns per input event, of which decompression was 35, and 285 ns per ID in a rebuild. It has one fetch
in flight per broker, so a new cursor waited for that fetch, for the validation of its epoch and for its own fetch. After a
restart with a backlog, late cursors starved for 1.5 s.

## Design

- The fetch thread verifies checksums and drops aborted batches and markers, from batch headers alone. Batches stay
  compressed in the queue, and `Cursor.poll` decompresses at most 128 KiB on the thread that uses the records. A batch of
  any decompressed size is streamed, and the records are an index into one array.
- Two connections per broker. Partitions at their end wait in a long poll on one; the other takes only requests that are
  answered at once. A partition that reaches its end during a long poll is polled for 10 ms at a time until it can join.
- Backlogs are fetched without a session, least recently served first. In a session the broker chooses the order, and a
  new partition would come last.
- Each fetch names the epoch of its position, so the broker checks for truncation in the same request. Its check is
  stricter than the consumer's: it also objects if it does not know that epoch, which is true of a replica that was copied
  after compaction. At first only an end offset below the position counted as a loss, which was wrong: see
  [lost-epochs.md](lost-epochs.md).
- A cursor fails when its topic's ID changes. The consumer went on in the new topic.

Batch headers, checksums, codecs, sessions, connections, TLS and SASL are still the classes of `kafka-clients`.

## Results

One core, 16 partitions, CPU time of all threads with collections and socket reads; three alternating runs, each the
median of its warm passes. Records are counted and not processed.

| | `KafkaConsumer` | Fetcher |
| --- | --- | --- |
| Payment in 128 KiB batches, ns | 329, 322, 285 | 247, 171, 183 |
| The same in the first pass, ns | 749, 883, 599 | 502, 440, 374 |
| LZ4 batch of one 1.6 KB record, as in a small commit, µs | 2.9, 2.5, 3.1 | 2.5, 1.5, 1.7 |
| First record of a new cursor beside an idle one, median ms | 67, 60, 58 | 2.8, 3.7, 2.3 |

At 20 IDs per commit that is 75 to 125 ns per ID, against a goal of 60. In a rebuild's profile the decoder took 57 ns per
ID and LZ4 itself 15, so small batches now skip the stream. That change was not timed by itself.

## Low rates

One worker and one broker at 2,500 events/s, from second 20 to second 40, in thousandths of a core; single runs.

| Input fetch | Fetch thread | Whole worker |
| --- | --- | --- |
| `KafkaConsumer`, 64 KiB or 25 ms | 71 | 265 |
| **Fetcher, every 25 ms** | 57 to 58 | 250 to 260 |
| Fetcher, once before each commit | 23 | 182, and 156 for the compiler in a 10 s window; the other rows include 30 to 40 for it |

The wrong guess was that the consumer's code was the cost. A fetch costs over 1 ms here whoever sends it: system calls,
cold caches, and code that runs too rarely to be compiled. Only fewer fetches help.

One fetch before each commit was built and removed ([the patch](../experiments/deferred-fetch)). It left 25 ms plus the
response time for the burst, and nothing covers a burst whose lookups go to disk. With it, a run on separate machines
showed a median wait of 136 ms and a p99 near 300 ms, against 120 and 190 for the released build. That is one missed
commit, but the two builds differed in other ways too. The p99 ranks above this CPU target, which the rest misses anyway:
the task thread takes 50 to 65, the writer 35 to 45, the compilers 45 and the stores' background work 20.

A commit that waits for that fetch has [since been adopted](steady-cpu.md).

Standbys are fetched every 100 ms until a barrier is expected, and heartbeats every 10 ms. Neither gain was measured.
