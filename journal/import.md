# Importing IDs and totals

## Problem

A migration must load a week of IDs without a second way into the store: only committed records can write it. The load
takes long enough to be interrupted, and a mistake in it is silent, because a missing ID just looks like a new payment.

## Options

| Option | Verdict |
| --- | --- |
| Write runs or changelog records from the command | Fastest, but a second writer of the hash chain, and only for a stopped application. Not built |
| Replay old payments through the input topic | Gives a result for each, stamps the IDs with stream time, and cannot set a total. Not built |
| A second input with packed batches (chosen) | The ordinary commit path, fencing and standbys. Costs one more partition per task |

The input is `UNMERGED`. A merged input waits for the first fetch of every other one, which would add to each failover and
would stop payments whenever an import partition had no leader.

**Resuming.** A transactional producer with its file position in the transaction would make resending impossible. Making
rows idempotent is simpler, and also covers a corrected file and an operator who runs the command twice. IDs are idempotent
by nature. For totals, "set" would erase live payments and "add" would count twice, so the job stores the imported value
and applies the difference. The resume point is then only a saving, and needs no fsync.

## Speed

One broker, one worker with one processing thread, 16 partitions, 1 M skewed merchants, UUIDs with stamps in random order,
on a machine with a load of about 60 on 32 cores. Single runs, from the command's start until the last commit:

| File | Time | Worker CPU per ID |
| --- | --- | --- |
| 20 M IDs, CSV | 35.6 s | 3.0 µs |
| 5 M more, JSON Lines | 10.2 s | 2.2 µs |

In a profile of the worker, 38% was the store's flushes and merges and 23% processing, of which two thirds were lookups and
additions in the set. The import's own code was not worth tuning.

## Silent mistakes that are refused

- The wrong partitioner: the command compares it with records in the input topic.
- Seconds in `timestamp_ms`, which would make every ID expired; a date and time without an offset.
- Found by running the reader on differently saved copies of small files: a space after the CSV separator became part of
  each ID, and an empty JSON Lines file succeeded. Both are now errors, as is an ID that a spreadsheet has rounded.
