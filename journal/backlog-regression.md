# Why format version 2 drained a backlog more slowly

**Problem.** One core drained 374,000 events/s, against 536,000 for cf5b364, the release. The cause was unknown.

**Method.** Four workers drain the same 16 partitions at once from an empty state, and move to the next of four cores twice a second. The input has 100,000 Zipf-distributed merchants and a window of 20 million events. Times are each thread's CPU time per event, mostly over events 12 to 22 million; profiles are from async-profiler. The load average was 20 to 190 on 32 cores, and equal builds still differ by about 4%. So each gain below is one or two runs, or a share of a profile. These results were not checked.

## Cause

Side by side, f3d2ee0 needed 18% and 20% more CPU time than the release: 2,460 ns against 2,058. No single change explains it.

| Part | Added ns per event |
| --- | --- |
| Checksums of key-value versions | 70 |
| C2, for which the barriers of G1 enlarge each method. The release under G1 shows the same | 60 |
| The memory fences of those barriers | 35 to 75 |
| Filters outside the heap | 45 to 70 |
| Hashing a section again before its commit, and bucket digests | 30 |
| Checks of the access scope | 25 |
| Control thread, heartbeats and C1 | 20 |

Bounded decoding and TLS did not show in the profile. The partitioner check did, with up to 130 ns, but probably only as the nearest debug information in a large compiled method: it vanished when that was split.

## Changes

| Change | Gain by itself |
| --- | --- |
| Reuse output chunks, which outlived the small young generation | Collection in 22 million events: 3.0 s to 1.6 s |
| Load an output chunk's cache lines before its records | About 15 ns in the profile |
| Reuse the array of decoded input | 5 ns in the profile |
| Filters in slabs of 1 GiB, read through a `LongBuffer` | 147 to 92 ns in the profile |
| A checksum that reuses the key's hash, and changes by the difference for a write in place | The write: 90 to 54 ns; the release has 41 |
| Predict each anchor of the LZ4 template, and copy 16 literal bytes at a time | 111 to 94 ns by itself; 0 to 30 ns in the worker |
| Deserialize, announce and hash a group in separate loops; step a waiting backlog task every 50 ms; scan amounts and IDs by words (measured together) | The task thread's excess: 190 ns to between 65 and 190, mostly 130 |
| Prefetch the slot that a memtable insert writes, and the slots of its keys | 46 ns in one run, within the noise |
| Compile the per-record path and file I/O in smaller units | C2 in 22 million events: 6.8 s to about 5.5 s |
| Compile a looping method after 2 calls, before on-stack replacement | C2 in 8 million events: 4.2 s to 3.0 s in one run with a minimum of 30 calls, whose control had a profiler |
| Memtable arrays that fit whole G1 regions | Not timed |

An overlapped cache miss, in ns, in a loop over 512 MB on Java 17: `long[]` 6 to 10, one `LongBuffer` 13, one `ByteBuffer` 15 to 23, a table of `LongBuffer`s 18, and the former page table of `ByteBuffer`s 28 to 32.

## Result

**The target, the release's rate, is still missed.** Each cell is one run.

| Side by side | Release | Now |
| --- | --- | --- |
| Events/s over events 10 to 25 million, Java 17 | 526,000 | 495,000 |
| The same on Java 25 | 536,000 | 469,000 |
| Launch to 3 million results, Java 17 and 25, s | 18.5, 18.6 | 19.3, 18.7 |
| CPU time of a rebuild after 26 million events, Java 17 and 25, s | 11.4, 10.7 | 11.9, 13.4 |
| CPU time of a restart until its first result, Java 17, s | 2.2, 1.9 | 2.4, 2.0 |
| Longest collection, Java 17, ms | 158 | 86 |

The long collections were in the first 30 s, probably because promotion touches new pages.

The next rows are from a second machine, whose host withheld a fifth of the CPU time while four or five scenarios ran at once. The first two are from `attest bench throughput`, which runs the systems in turn and checks all results.

| Measure | Release | Now |
| --- | --- | --- |
| Events/s, 20 million live IDs | 404,000, 383,000 | 336,000, 356,000 |
| Events/s, 100 million imported IDs; too noisy to compare | 571,000, 372,000 | 276,000, 487,000 |
| CPU per event, 900,000 merchants, µs | 3.4 | 3.6 |
| CPU per event, 9 million uniform merchants, µs | 6.5, 6.3 | 6.5, 6.6 |
| Rebuild with 900,000 merchants, s | 11.2 | 11.4 |
| Rebuild with 9 million merchants, s | 19.7, 19.1 | 19.8, 19.4 |
| Restart until the first result, s | 1.1, 1.2 | 1.6, 1.6 |
| Cores at 2,500 events/s with 13 active and 13 standby tasks, seconds 60 to 90 | 0.18, 0.18 | 0.23, 0.24 |

On the first machine, the last row was 0.089 for the release and 0.123 for f3d2ee0. Of the difference, the compilers take 0.010, the task thread 0.008, mostly to seal, pings 0.006, and the control thread 0.004. No change above reduced it.

## What failed

| Attempt | Result |
| --- | --- |
| A cheaper hash over the whole version | Nothing. It still loaded bytes that had just been stored |
| No loop unrolling, unswitching or range check elimination | C2 saves 0.3 to 0.8 s, and the rate stays. Removed again |
| No on-stack replacement, among other options | C2 halves, and flushes double |
| `FreqInlineSize=120` with `InlineSmallCode=1000` | C2 halves, and the task thread takes 10% more |
| Groups of 128, fetches of 6 MiB, a young generation of 2 MB, regions of 8 or 16 MB, `UseAVX=2` with more allocation prefetches | Nothing beyond the noise |
| No inlining in Kafka's client and the task loop | C1 takes 0.7 s more |
| At 2,500 events/s: moving per-commit code to C1 without profiling after 3,000 calls, or `-C1ProfileInlinedCalls` | About 5% each, within the noise |

**Wrong guess:** that one cause would explain the loss, and then that it was locality.

Not tried: unchecked loads of filter words (about 25 ns), resident dictionaries for small runs, and four generations instead of eight.

## A second attempt

The method is the same, at load averages of 25 to 200. **The target is still missed.** Each figure is one run, and is the CPU time per event above the release's.

| Build | Java 17 | Java 25 | Java 17, 20 to 30 s after a restart with 15 million IDs, profiled |
| --- | --- | --- | --- |
| With sampled prefetching and the key tree for scans | 10%, 8%, 7%, 7% | 20%, 11% | 23% |
| And with the [new options of G1](collector.md#with-filters-outside-the-heap) | 3% | 18% | 19% |

So the sampling and the key tree cost nothing measurable, and neither is among the top methods of a profile. With 9 million merchants the first build needed 15% more. On idle machines, `attest bench throughput`, which starts from 20 million IDs, was 15 to 27% slower in four runs without the new options. The profile after a restart has no more reads than the release's, and 25 to 70% more compilation; most other code is 10 to 20% slower, for an unknown reason.

On Java 25 with the serial collector, the task thread's excess is about 270 ns: 155 for the records, 35 to seal and apply, and 80 for the steps of tasks, maintenance and stacks that the profiler could not walk.

| Attempt, all reverted | Result |
| --- | --- |
| Young holders for every reference that a record assigns, and a step of a waiting backlog task every 200 ms | The fences left the profile, but three runs took 1 to 4% more. A fence probably only waits for stores that would stall a later load |
| Fewer `dontinline` commands | Nothing on Java 17, and 2% more on 25 |
| Higher inlining limits | The task thread saves 30 ns, and C2 takes 110 more |
| `UseAVX=2` without partial inlining of array copies | 4% more |
| Compact object headers on Java 25 | Nothing |

**A trap:** the profiler itself adds 10 to 15%, which first looked like a gain of the one variant that ran without it.
