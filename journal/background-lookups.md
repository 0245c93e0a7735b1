# Lookups on a slow disk

**Problem.** A task thread waited for the reads of each group of records. With 2 ms for each read, all its tasks stood still meanwhile. The target was 40,000 events/s for a one-core worker.

## Design

A processor already announces its keys with `prefetch`. While lookups take over 0.15 ms on average, other threads read the announced keys, and the task thread turns to its other tasks. A fast disk keeps the old path, since a switch of threads costs about as much as a cached read. Java 17 has no asynchronous file reads without threads.

- **A background result is only a hint.** Files and memory can be released while it is read. After any failure the task repeats the lookup itself, so errors and damage are reported where they were before.
- **A flush can overtake a read.** The store checks for that before it uses a result, and searches again after an eviction.
- **The wait ends after 1 s.** The task then reads for itself, so the detection of a hanging read is unchanged.
- **A thread does four reads.** With one each, the read threads took 11 µs of CPU time for each event; with four, 8.5 µs.

Lookups without `prefetch` and scans still block the thread: their caller needs the result before it returns.

## Sweeps

A sweep's step read about 512 KiB from all runs inside the seal of a commit, which `BlockingReadsTest` showed. While the disk is slow, `SweepReader` now merges those entries on a read thread. Commits sweep nothing until they are there, and the next step makes up for that. The task thread lays the memtable over them, as it did over the runs, and the digest at the sweep's end checks the result as before.

- A merge keeps the entries valid, and a flush does not. After two invalid or failed reads the task reads for itself, or a task that checkpoints after each commit would never finish a sweep.
- A worker holds at most 16 such steps. Further sweeps read on the task thread.
- Not chosen: reading ahead into the page cache. The task thread would still make the calls, and wait whenever memory is short.

`SweepTest#sweepOnASlowDiskKeepsItsPaceAndMissesNoEntry` covers late and invalid reads. The gain in waits was not measured.

## Result

Two one-core workers of 280f3510 had 13 tasks and 13 standbys each, 1.83 million merchants and 80,000 events/s in total for 64 s. A preloaded library delayed each read of the state directory by 2 ms. A memory budget of 64 MB made about every second event read. This is one run, at a load average of 54 to 70.

| Measure | Result |
| --- | --- |
| Results per second | 78,000 to 82,000; all 5.2 million were correct |
| CPU time for each event | 22 µs, so 90% of the core; reading 8.5 µs, compiling 2 µs |
| Waits, median of each second's | p50 0.75 s, p99 2.1 s |
| Longest wait | 1.4 s at first, 3.9 s at the end |

The rate was reached, but **without headroom**: the waits grew, so the run does not show that it holds. Earlier builds at a load average of 116 to 137 reached waits of 9 to 13 s. A run of 0.3.0 gave no figure, because its checker had not finished at our timeout. No real slow disk was measured.

## Independent test

An independent model tester gave the payments job 700,000 records with a memory budget of 16 MiB, and then 170,000, of which 60% were retries, while each read took 2 ms or 20 ms longer. It ran once with one worker, and once with two workers and a window of 250 s, each time with three kills while the disk was slow. The read threads were present in both runs, and every result matched a Python oracle.
