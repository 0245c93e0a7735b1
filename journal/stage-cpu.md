# The CPU time of an ordered stage

**Problem.** The target is 1.5 times the CPU time of an unordered stage. The first runs of `attest bench stages` on [logical time](logical-time.md) gave 1.55 for one stage, and 3.5 and 2.5 for two.

**Wrong guess.** I expected the second stage to spill. No sample of the profile was in the buffer.

**What the profile showed.** The four objects of each waiting record (entry, key, time and position) survive until their watermark, so the collector copied them several times. Young collections paused for 6.7 s in a recording of 64 s, and unlinking an entry was the most expensive method, with 7% of the samples. Each record was also deserialized as a group of one, so a stage never prefetched.

**Change.** Waiting records are runs of ascending keys in a `long[]`, one for each sorted part of a fetched batch. The run with the lowest key stays outside the heap of runs. The records of that run that precede all others are deserialized as one group. The pauses fell to 2.8 s, and the removal to 2.3%. Both changes were measured together, once.

**The measurement was the larger problem.** With a load average of 80 to 180 on 32 cores, the same unordered job took 3.7 to 5.8 µs for each record. The compiler thread used as much CPU time as the task's thread even after three million records, so the ratio then says how much code there is to compile.

**Single runs with the default warm-up** of three million records, on that machine. The last two ran with a profiler.

| Stages | Runs of keys | CPU in µs, unordered and ordered | Median wait in ms, ordered |
| --- | --- | --- | --- |
| 1 | No | 5.2, 8.1 | 299 |
| 2 | No | 5.8, 20.6 | 400 |
| 2 | No | 5.7, 14.5 | 410 |
| 2 | Yes | 3.7, 16.4 | 432 |

So the change shows no gain in total CPU time that exceeds the noise. With a warm-up of only 60,000 records, on a later build, the ordered waits were 328 to 619 ms and 480 to 644 ms. I did not find out whether the compiler, the load or that build causes the difference.

**Left in the profile.** Creating, encoding and removing the header is about 13% of the samples, and selecting the operator's next call for each record about 17%.

## Second round

Six small changes, measured only together: batches that have waited are recycled; a record whose only header is the stage's gets no header object; consecutive records of one time share an encoded header; operators are compared only once another one can be next; unchanged times are not stored, which spares G1's fence; the text of a wait is not formatted.

Alternating runs could not show a gain: the new build first took 10.4 µs and the old one 8.0, while the load average rose from 120 to 200. So both builds ran at the same time, each on two cores, and then with the cores swapped, with one stage and backlogs of 1.5 million records.

| Build | Last backlog, unordered and ordered, in µs | Ordered, all four backlogs: task thread in s | Compilers in s |
| --- | --- | --- | --- |
| Before | 2.8, 5.1 and 3.6, 6.9 | 17.9 and 19.4 | 29.0 and 30.6 |
| After | 3.7, 5.4 and 3.7, 5.5 | 14.8 and 14.6 | 27.2 and 26.9 |

The unordered job's task thread took 9.7 to 12.3 s. A profile with `-XX:+DebugNonSafepoints` between the two sets of changes was flat: no line of the ordering had over 2% of the task thread. The largest entries are common to both jobs: the first read of a fetched record (11%), and `PackedRecords.countByPartition` (12%), which creates a span for each record of a repartitioned output.

Three default runs of that build (8284aa61) at a load average of 55 to 90 gave, unordered and ordered, 4.6 and 5.6, 2.2 and 8.8, 3.0 and 5.4 µs for one stage, and 6.4 and 11.8, 3.8 and 6.7, 4.7 and 8.7 for two. The ratio of the medians is 1.9 for both, so the target is missed there.

## On an idle machine

The long waits above came from the load: idle, they were 277 and 378 ms. CPU time for each record in µs, unordered and ordered, in three alternating runs:

| Stages | Before the second round | After it |
| --- | --- | --- |
| 1 | 3.06, 3.84; 2.98, 3.87; 2.14, 3.36 | 1.89, 3.26; 1.72, 3.55; 1.71, 4.22 |
| 2 | 3.17, 4.86; 3.01, 6.20; 3.09, 4.98 | 3.03, 5.38; 2.38, 4.16; 2.53, 6.34 |

The second round made the unordered job faster, and shows no gain for the ordered one beyond the noise. So the ratio of the medians got worse: from 1.3 and 1.6 to 2.1 for both.

## Roofline

A record of `attest bench stages` has about 75 bytes, and one stage writes and reads it twice. Ordering needs two more things. A header of about 27 bytes on one of the two legs adds 18% to the bytes that are encoded, checksummed and decoded. Merging 8 sorted runs adds three comparisons, about 10 ns. So the floor is near 1.2 times the unordered job, and the target of 1.5 is not excluded by the hardware.

One profiled run of each job (42ddc4fd, a load average of 120, after 6 million records) took 1.85 and 3.75 µs. The shares of the samples divide that as follows.

| µs for each record | Unordered | Ordered | The difference |
| --- | --- | --- | --- |
| Compilers | 0.46 | 1.16 | Still busy, with more code to compile |
| Task thread | 0.65 | 1.31 | Selecting each call 0.25, sorting the stage 0.15, the header and colder records 0.2 |
| Commit thread | 0.48 | 0.75 | 0.2 is LZ4: the headers make the random payload worth compressing |
| Others | 0.26 | 0.53 | Periodic work, over a longer run |

Without the compilers the ratio is 1.9. Free selection would give 1.7, and free sorting too 1.6, so no local change reaches the target, and none was made. What could: one header for each run of records with the same time and sender, which needs a new format; and calling a whole run of a stage without a selection for each record.

## A source that waits for a stage

Nexmark's join with a global table ran at 61,000 events/s, and its worker was mostly idle. The source shares an operator with the table's stage, whose watermark follows the highest time that a task has fetched. That was one decoded batch of 128 KiB, so each round of commits released about 1,100 records for each task: 8 tasks × 1,100 / 0.15 s is the measured rate.

Such a source now reads ahead, up to the task's stage buffer, and reports those times before its records wait. In the simulation a backlog of 4,000 records wrote 11 changelog offsets instead of 135 (`SourceReadAheadTest`). The query rose to 367,000 events/s, at 388,000 for each CPU second (single runs on a loaded machine).

| Rejected | Why |
| --- | --- |
| Ask the broker for the partition's largest timestamp | It includes aborted and invalid records, so timers could fire at a time that no record has |
| Let a table's floor follow the brokers' clock | A replay with historical timestamps would never see its later rows |
