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

The input was at first `UNMERGED` (see [Order](#order)). A merged input waits for the first fetch of every other one, which would add to each failover and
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
- Found later in the same way: an unclosed quote in an unknown last column made the CSV library take the rest of the file
  (up to 1 MB) as that field, and the command exited with 0. A multi-line field is now refused if one of its lines is a
  valid row. A file that changes during the import is an error too.

## Order

One run had 4,059 wrong results after payments started during an import ([restart](restart.md)). On 01ab685, with one
broker, one worker and 16 partitions, `load --import` of 12 M IDs exited with 0 while at least 1,118 batches were unapplied:
it never waited for the workers. 200,000 payments that started then gave 39,769 violations. For each imported ID among
them, we compared the commit of its row with the commit of its first payment:

| The row was in | Accepted | Duplicate |
| --- | --- | --- |
| an earlier commit | 0 | 1,927 |
| the same commit | 3 | 3 |
| a later commit | 140 | 0 |

So 143 payments overtook their rows, and each made its merchant's later totals wrong. No ID was lost: in another run of
that commit, the worker was killed three times while it applied 8 M IDs and once just afterwards, and four tasks' files
were deleted. All 8 M were then duplicates. The original run's topics were not examined.

| Option | Verdict |
| --- | --- |
| Only make `load --import` wait | Done, but it leaves the order to the operator |
| Hold payments while the last fetch shows an import backlog | The fetch can be older than the payment. A new owner knows nothing, so it must either guess or stop whenever the import partition has no leader. Not built |
| Always look up the import partition's end offset after fetching payments | Exact, but every application pays for it forever, and stops without that leader. Available as `InputMode.PRIORITY` |
| The same, only between an opening and a closing marker (chosen) | Open imports are in the task's state. The command sends no row until every task has committed the opening marker, so a payment that was processed without a lookup precedes every row. Otherwise the cost is one store read per acquisition |
| Hold all payments until the closing marker | Also covers unsent rows, but a killed command would stop the payments. Not built |

A marker is the key of an empty batch, which earlier workers ignore, and its state is one more entry of an existing store.
The lookup is a `ListOffsets` request, which a deposed leader that does not know it yet can answer with an old offset.
An appended barrier would close that gap at the price of a write per task and fetch; it was not built.

Priority makes payments wait for the import's backlog, and the command is faster than a worker. Once the application has
payments, it therefore keeps each partition's backlog below 4 batches plus those applied in the last 2 s. Without
payments it does not, because a file that is sorted by partition would then load one worker at a time. One checked run at
2,500 payments/s, with everything on three cores of a busy machine:

| State | Median wait | Maximum |
| --- | --- | --- |
| No import | 95 ms | 170 ms |
| Open, without rows | 175 ms | 280 ms |
| 6 M IDs in 28 s | 0.1 to 3.0 s | 4.3 s |

The lookup itself is short, but its payments miss the commit that their deferred fetch was made for.
The first experiment now gives no violation. `ImportIT.paymentsDoNotOvertakeEarlierRowsAfterAnOutage` gives 1,000 wrong results
of 1,000 on 01ab685.

## Speed of the command

Three cores of a machine with a load of 70 to 110, so only the ratios carry over.

| Change | Gain |
| --- | --- |
| ISO 8601 times without `DateTimeFormatter`, and reused batches (not timed apart) | Importing 3 M CSV rows, with the JVM's start: 19.6-20.1 to 10.9-11.3 s of user CPU (3 alternating runs). Dry runs, once each and not alternating: 8 M CSV rows 26.4 to 7.6 s, 4 M JSON rows 17.4 to 5.1 s |
| One thread per file | A dry run of 39 M rows with `timestamp_ms`: 1.9-2.0 M rows/s on one thread, 2.8-4.6 M on three (3 runs) |
| `load --import --threads 3` | 57-60 to 74 MB/s into the topic (2 runs). The broker shared the three cores |

The profile is now flat: the CSV library 16%, LZ4 8%, the timestamp 6%, the IDs 5%, the producer's thread 10% and the
compilers 25% (8 M rows). Splitting one file between threads was not built, because a quoted line break hides the row
boundaries. A total replaces an earlier one, so a file waits at its first total for the files before it.

52 M IDs and 3 M totals on 16 partitions took 2 minutes, including a kill of the command and one of the worker; 260,000
sampled payments were all duplicates with the right totals. On 2,048 new partitions, 8 M IDs and 3 M totals took 145 s
(80,000 samples right). About 50 s passed before the first row, one flush took 39 s, and the rest ran at about 200,000 rows/s.
See [2,048 partitions](#2048-partitions).

**A timeout after topic creation** in the first `bench throughput --imported-ids` run on 2,048 partitions did not recur in
two runs of 01ab685. The likely cause: a topic is listed at once, but the broker took 29 to 52 s to create the worker's
4,096 logs, and the benchmark's offset requests have a limit of 60 s. The benchmark and both commands now wait up to
3 minutes for the leaders.

**The worker's option names** are constants that picocli's annotations and the fast parser share. Reading the annotations by
reflection would also remove the parser's `switch`, but took 35-45 ms of CPU (3 runs, without a class archive).

## 2,048 partitions

A flight recording of an import of 9 M rows showed its senders blocked for 68 of 105 s, all during the first 170 MB. That is
when the broker first touches each partition's two sparse index files of 10 MiB, and the disk's read-ahead of 8 MiB loads their
zeros ([many partitions](many-partitions.md)). The broker itself was not profiled. The producer's thread also spent 70% of its
samples visiting partitions, and senders waited 12 s in total behind the lookup of the workers' positions.

New internal topics now size their indexes by their segments (256 KiB). The producer uses the system's socket buffer and requests
of 4 MiB, only one sender waits for the lookup, and slow checkpoints are repeated less often. These were not timed apart.

One new broker, cold JVMs, 32 cores with a load of 25 to 200; from the command's start until the last commit:

| Rows | Workers | Before | After |
| --- | --- | --- | --- |
| 9 M in 5 files | 1, with 3 threads before and 4 after | 105 s | 35 s |
| 33 M in 17 files | 4, with 2 threads | 59 s | 33 s and 28 s |

That is 1.0 to 1.2 M rows/s, short of the target of 2 M. About 10 s pass before the first checkpoint. In one further run the
command then sent 17 M rows in 6 s, and its single worker needed 5.5 µs of CPU per row, so 2 M rows/s need about 11 worker cores.

Eight producers, each for a range of partitions, were meant to let the broker work in parallel. The one run took 56 s under a higher
load, and showed no gain, so they were dropped.

## Collections, and a quiet machine

A flight recording of one worker with 512 tasks and four threads showed 8 s of collection pauses in an import of 35 s, and 1.1 KB
allocated per row. Its largest method, the search for a stamp's digest bucket, had 8% of the samples. Every task kept its last batch as
thousands of small objects. IDs are now applied in groups of 512 and then released. Two alternating pairs of runs, 10 M rows, at a load of 77 to 98:

| | Before | After |
| --- | --- | --- |
| Collection pauses, s | 6.9, 4.5 | 3.8, 2.7 |
| Worker CPU per row, µs | 5.4, 4.9 | 5.2, 4.2 |
| Duration, s | 26.2, 21.8 | 22.0, 18.6 |

On a quiet machine, 60 M rows then took 43.7, 28.9 and 34.0 s. **The median of 1.76 M rows/s misses
the target of 2 M.** For about the first half of each import, half of the cores or more were idle. The cause of that was not found.

### The method of the quiet runs

`attest-bench/scripts/measure-import 60` imports 60 million UUIDs of 9 million skewed merchants from eight CSV files into
2,048 partitions, and checks that 20,000 of them are then duplicates. One broker without fsync, four new workers with four
threads each, and the command shared 32 AMD EPYC cores. From the command's start to the last commit, three runs on a build of 0.2.0 gave
1.4, 1.8 and 2.1 million rows/s.
