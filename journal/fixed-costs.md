# What a worker's CPU time consists of

**Problem.** After the [batch path](record-cost.md), a worker with 13 tasks and 13 standbys at 2,500 events/s cost more than with 0.3.0, and the full rate about the same. The targets were half. **They are missed**: no part is large enough, and the changes below gain at most a few percent each. Only the export gained much.

## Method

The machine was a 32-core AMD EPYC virtual machine with a load average of 80 to 250. So two builds ran at the same time on the same two cores, with one broker on a third, and only CPU time from `/proc` was compared. Equal builds differ by about 2% in a thread that runs all the time, and by a tenth in flushes and merges. Profiles are from async-profiler.

- **Steady:** two workers for each build, 26 partitions, 1.83 million merchants with exponent 0.8. Figures are thousandths of a core for each worker.
- **Backlog:** 20 million events of 9 million such merchants in 16 partitions, from an empty state. Figures are nanoseconds per event, from 40% to 95% of the input.

## Where the time goes

| Share of a profile, % | 2,500 events/s | 40,000 events/s | Backlog |
| --- | --- | --- | --- |
| Records: decoding, lookups, the processor, staging | 7 | 21 | 46 |
| Sealing and applying the worker's own commits | 7 | 11 | 8 |
| Standbys | 2 | 7 | |
| The rest of the task thread | 9 | 6 | 2 |
| Flushes, merges and manifests | 4 | 15 | 15 |
| Commit thread: encoding, compression, four or five requests | 12 | 12 | 12 |
| Fetches of input and changelog | 7 | 7 | 3 |
| Heartbeats, pings, control topic and checks | 13 | 11 | 3 |
| Compilers | 37 | 7 | 8 |
| Collection and the rest | 2 | 3 | 3 |

The first profile caught a wave of compilation in the worker's third minute. No method has more than 5% of any of them.

**At 2,500 events/s a worker pays for waking up.** It does so 450 times a second, on a dozen threads, and each time finds its code and data evicted from the core's cache. The records would take 5 thousandths at a backlog's price, and the rest is the cycle of ten commits, ten fetches, ten heartbeats and 20 pings a second. Each of those rates is a latency or a failure timeout, which rank above CPU time.

**In a backlog it pays for cache misses.** With 9 million merchants, a merchant passes through the totals' index and log, the open layer's dictionary, the memtable's dictionary, two flushes and their merges. Most of these loads are already batched.

## Each change's gain

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The filters of a batch's missing keys are tested run by run | Backlog, the task thread, four pairs | 1,762; 1,365; 1,544; 1,504 | 1,725; 1,348; 1,488; 1,462 |
| The snapshot schedule is polled once a second, and the truncation keeps the decoded catalog | Share of the profile with [19 GB](large-state.md#19-gb-of-uuids) and a snapshot store | 4.4% | Not measured |
| An export compresses with matches at the previous row's separators only | CPU seconds for 47 million IDs, one pair | 69.3 | 44.2 |
| That, and the worker's compilation thresholds, against 0.3.0 | The same, three pairs | 69.0; 66.8; 59.8 | 38.1; 38.4; 37.4 |

Every export had the same rows, by the sum of their checksums. The files shrank from 30.7 to 26.3 bytes for each ID, because zlib's fastest level codes chance matches inside IDs that cost more than their literals.

## What failed

| Attempt | Result |
| --- | --- |
| Step idle running tasks and standbys every 100 ms, not in each of the loop's 60 steps a second | Steady: the task thread took 40.7, 35.3 and 37.7 against 42.2, 35.4 and 39.6. That is 1% of the worker, and a missed wakeup would cost a failover 100 ms. Reverted |
| Load the keys of a set's flush in loops of their own | Its share of the profile fell from 5.8 to 3.7%, but the thread took 713, 568, 516 and 579 ns against 708, 505, 519 and 573. Reverted |
| Less inlining (`InlineSmallCode=600`, `FreqInlineSize=100`, `MaxInlineLevel=9`) | Steady: the optimizing compiler took 12, 7 and 7 instead of 31, 13 and 10 in three windows. But a backlog took 7% more. Not adopted |
| Huge pages for about half of the class metadata and the C heap, through `MADV_COLLAPSE` | 137, 118 and 113 against 141, 118 and 115, without the compilers. Nothing |
| A hash function for short keys only | 6.4 instead of 7.5 ns in a loop. The 6 to 11% that profiles show in the hash are the first load of the key |

One run compared four policies of compilation, side by side. Each cell is the steady total, and that without the compilers.

| Minute of load | The launcher's | First tier only | Optimize everything early | First tier only, except for the stores and the job |
| --- | --- | --- | --- | --- |
| 2 | 218; 148 | 125; 123 | 391; 143 | 201; 138 |
| 3 | 139; 116 | 113; 111 | 373; 86 | 142; 104 |
| 5 | 118; 102 | 106; 105 | 100; 70 | 100; 91 |

So fully optimized code needs a third less, for about 35 s of compilation. The launcher's thresholds get there too, over hours. Doing it at once would lengthen every restart, and the last policy would never get there.

## Wrong guesses

- That idle steps were a third of the task thread, as the profile said. They were the first to touch each task's objects, so most of their cache misses moved to the step that has work.
- That a rebuild had become 75% slower than in 0.3.0. The two builds had run one after the other while the machine's other work ended; side by side they differ by a tenth.
