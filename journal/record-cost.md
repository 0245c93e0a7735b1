# The CPU time of a record

**Problem.** A one-core worker with 13 tasks and 13 standbys needed over a third of its core for 40,000 events/s and many merchants. The targets were half of that, and twice the rate of a backlog. **Both were missed.**

## Method

The machine's load average was 40 to 140, so only CPU time was compared, and only side by side: two builds run at once on one core each, and exchange cores every 1 to 5 s. Times are nanoseconds per event, by thread, from `/proc`. Each figure is **one run**; differences under 5% are noise. The input is from `attest load`, and one broker runs on two other cores.

- **Steady:** two workers of one application, 26 partitions, 80,000 events/s, 1.83 million merchants with exponent 0.8; 30 s after 70 s.
- **Backlog:** two applications without standbys drain one topic. The second half of the events counts, or the last 60% in the short runs.

## Changes

| Change | Why | Before | After |
| --- | --- | --- | --- |
| ecba3be1: a run's dictionary is built in bulk, and merges read by block | With many merchants, most entries of a run add a key | Steady: set merges 730, set flushes 410 | 300, 200 |
| 16ff7cd4: radix sort of keys, writes by chunk, read-ahead | A comparison sort misses the cache for each comparison | Steady: key-value flushes 410, merges 200 | 270, 175 |
| e4001c11: a standby loads the slots of several entries before it applies them | The cache misses overlap | Steady: applies 820 | 460 |
| 33d9cf70: `BatchProcessor` and `ByteSlice` | No objects for a record | Backlog: task thread 1,759 | 1,598 |

The first three rows are from profiles, which count about a quarter less than `/proc`. An export also writes plain IDs without decoding them, which was not timed.

## Result

The last build is 280f3510. It includes other changes since 0.3.0, among them those of the commit pipeline.

| Workload | 0.3.0 | After | Of which tasks | Flushes and merges |
| --- | --- | --- | --- | --- |
| Steady, shortly before 280f3510 | 8,860 | 7,670 | 3,852 to 3,466 | 1,893 to 1,191 |
| Backlog, 16 partitions, 1.1 million merchants; 33d9cf70, **in separate runs** | 3,693 | 2,928 | 1,830 to 1,598 | 850 to 409 |
| Backlog, 64 partitions, 100,000 merchants, 20 million imported IDs | 2,895 | 2,833 | 1,713 to 1,676 | 304 to 277 |
| Backlog, one merchant | 2,099 | 2,217 | 1,235 to 1,240 | 181 to 198 |

In the second row, the parts before are those of the development build on which the work began, which took 3,597 in total. **The gain needs many keys for each task.** With one merchant the loss is mostly the commit thread's, 365 against 431; its cause was not examined.

The short runs below include the warm-up, so they exclude the compiler threads. `attest check` passed the 3 million results of the new build in the last three.

| Backlog | 0.3.0 | 280f3510 |
| --- | --- | --- |
| The run with 20 million IDs, and 8 instead of 14 million events | 2,910 | 3,158 |
| Mixed ID styles, 20% retry storms, 1% malformed | 5,384 | 4,873 |
| Long IDs, one merchant | 3,200 | 3,509 |
| Short IDs that expire after 2 s | 3,567 | 3,785 |

So a young process may be up to a tenth slower than before. Not measured: 100 million IDs, 9 million merchants, a new copy and range scans.

## What remains

We expected allocation to be the main cost. It was not: the batch path saved a tenth of the task thread at best. With 20 million IDs, the profile of that thread (1,512) is flat, and mostly cache misses:

| Part | ns per event |
| --- | --- |
| Filters, and blocks read for duplicates | 290 |
| Totals: reads and writes | 185 |
| Memtable of IDs: lookups and inserts | 190 |
| Sealing and applying commits | 180 |
| Decoding and parsing the input | 135 |
| Encoding and staging results | 105 |

At a steady rate, the commit, fetch, control and peer threads take about 2,200, and about 1,000 is code that runs once per commit and stays with the C1 compiler. Halving the total needs less work for each commit and task, not only for each record.

| Option | Verdict |
| --- | --- |
| One transaction for a whole batch, with columnar store calls | Not built. It would remove the copy through each record's transaction, about 140, but a failed record then needs a replay of its batch |
| An append-only or lossy key dictionary | About 2% each |
| Rarer checkpoints, or later merges on standbys | Lengthens restarts and failovers |
| `-XX:UseAVX=2` | 4%, within the noise |
| Huffman-only gzip for exports | 470 instead of 800 ns a row, but 40.4 instead of 31.8 bytes |

## Independent test

An independent model tester compared a `BatchProcessor` of its own with a Python oracle, on one broker with two workers: two runs of 200,000 records, each with four kills and one deleted state directory. The job had reused buffers, repeated keys, timers, a set and a time to live, and it declined records and threw after its writes and in `prepareBatch`; all results and all 116 dead letters matched. So did two runs of the payments job, each with 360,000 records and six kills, up to 95% retries, one hot merchant, overflow, expiry and unusual IDs.
