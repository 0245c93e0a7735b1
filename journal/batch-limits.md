# Bounding the cost of a batch

## Problem

A batch of 6 KB with 30 million headers ended each worker that took its task. The same kind, found by reading:

- The size limit was an eighth of the heap per record, so eight tasks could fill the heap, and workers with different
  heaps rejected different records.
- A snappy block declares its own size, and an lz4 frame its block size of up to 4 MiB, for each open cursor.
- Records before the start offset were decompressed in one call, however many gigabytes that took.

## Decision

A record over 16 MiB or 10,000 headers becomes a placeholder at its offset, and so a failed record. Its bytes are
discarded 8 MiB per poll. The rest of a batch whose content contradicts its own lengths is one placeholder at the batch's
last offset. A codec's exception is never a placeholder, because its cause can be the process, and valid records would be
dead-lettered.

| Option for many large records | Consequence |
| --- | --- |
| A shared budget that cursors wait for | A task that holds one input's record while it waits for another input can deadlock |
| A limit of the heap divided by the task count | Results depend on the placement |
| **Soft references, and decompression on demand** | The collector enforces the bound; work repeats only under memory pressure |

32 cursors that each hold 4 MiB pass in a heap of 64 MB with every codec. A fuzz test of the lengths then found that a batch
whose header counted no records was dropped silently with its content.

Decoding lz4 payments, thread CPU time in ns per record, three alternating runs at a load average of 40 on 32 cores. The
difference is within the noise.

| Records per batch | Before | After |
| --- | --- | --- |
| 20 | 64, 62, 61 | 49, 63, 60 |
| 2,000 | 65, 64, 48 | 68, 48, 60 |

The native window of zstd is touched only as far as the content goes. Refusing large windows would refuse every batch of a
producer at level 20 to 22, so a batch is reopened with a window limit of 8 MiB once it has given 32 MiB. The bound is for each
open batch. Kafka's classes decompress a batch of format 0 or 1 at once, so its size is measured first.

## Codecs without a temporary directory

Snappy and zstd unpack a native library. Redirecting that to the state directory needs system properties in the user's JVM,
and fails again on a `noexec` volume. So a process that cannot load them reads with aircompressor and writes lz4. The native
codecs stay the first choice: aircompressor uses `sun.misc.Unsafe`, for which newer JVMs print a warning.
