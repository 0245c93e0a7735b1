# When a key-value store is swept

**Problem.** The changelog has no compaction. It can be cut only where a rebuild can start, so live entries must be written again. Each sweep costs the live size L in changelog bytes, and a scan on the processing thread.

| Rule | Result |
| --- | --- |
| Sweep all the time, at twice the rate of new data | By calculation, keeps 1.5 L to 3 L and writes 3 bytes per new byte. Not built |
| **Wait for L/2 of new data plus a slack, then sweep at twice the rate** | Keeps 1.5 L to 3.5 L and writes 2 bytes per new byte. The floor for any rule is a peak of 2 L, since a sweep is needed until the next one ends. `SweepTest` checks a peak below 4 L |
| Beside a windowed set, sweep when the last sweep is half as old as the window's first commit | Built first. A young job sweeps each time its history doubles: with 16 tasks of 560,000 keys, 44 B of changelog and up to 935 ns of sealing per event |
| **Beside a windowed set, sweep when the store holds the rebuild start back, or after 32 L of new data** | 22 B and about 60 ns in the same run. The second condition added 3% and keeps a replay of a small store short. It is [now 128 L](commit-size.md#from-43-to-40-bytes) |

The slack is 8 MiB. Pacing counts only new bytes: if swept bytes counted, two stores would trigger each other without end.

- A sweep sums the entries below its cursor, and later writes below the cursor adjust that sum. It must equal the store's digest before the rebuild start moves. This costs one key comparison per changed entry, and only during a sweep.
- Swept entries are a separate list in the record, so a complete standby skips them and does not rewrite its store.
- The first version left out entries that the same commit had changed. That took a hash probe per swept entry to save a few duplicates, and was removed.
- A rebuild is compared with the digest by a scan. It first ran when the task started, which would block a thread for seconds on a large store. It is now a background job, which a standby runs long before it is promoted.
