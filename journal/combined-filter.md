# A restart that does not wait for its filters

**Problem.** Without filters in memory a lookup read one block of each of about nine runs. So a restart first loaded 3.3 GB: 3.6 s, or 18 to 37 s at 125 MB/s and 3,000 reads/s.

| Option | Verdict |
| --- | --- |
| A cache that survives the process | Does nothing after a power loss; see [off-heap.md](off-heap.md) |
| One filter over all generations | Needs all entries to be read again at each expiry |
| **A file that interleaves the runs' filter lines by hash range** | Chosen. It is copied from the filters alone, takes 1.8 B per ID, and stays valid across merges |

A run is covered only if its columns' tallies sum to its own, so a stale or exchanged file is refused at open. A worker with under 256 MiB of filters writes none.

## Results

The longest wait of an event, downtime included, in the set-up of [off-heap.md](off-heap.md#results). Six runs, with results checked. A preloaded library emulated the slow disk.

| IDs | `kill -9` | Empty cache and slow disk |
| --- | --- | --- |
| 1.66 billion | 2.1 s (1.9 to 2.7) | 15.1 s (13.3 to 16.9) |
| 166 million | 2.2 s (1.9 to 2.6) | 6.4 s (5.9 to 6.7) |
| None | 1.5 s (1.3 to 2.0) | 2.1 s (1.6 to 2.2) |

A kill no longer depends on the size, but **the targets of 1.5 s and 6 s are missed**. Lookups alone need about 90% of the slow disk, so its backlog drains only as filters arrive.

## Wrong guesses

These runs were on a machine with a load average above 90.

- That one load at a time leaves lookups enough of the disk. It took 40%, and the longest wait was 25 s.
- That pausing the load during lookups fixes it. The wait was 34 s, with only 700 lookups a second: a group of records was one fetch, so even a backlog was looked up two or three records at a time. `CoalescingCursor` now joins them. It was timed only together with a longer pause.

## With a real limit

The emulation charged reads and bytes to one queue. A control group limits them separately, and there the unchanged code took 5.3 s on two cores, in one run at a load average of 52. The jars and the class archive were evicted too, but not the JDK, and writes had no limit.

The reads then stay at 3,000 a second until the backlog ends, so only the start and the order matter. A group of up to 512 lookups outlasted any turn, so all tasks got equal shares, whatever their rates. Running tasks now repay the excess of a turn, turns vary by 16 times with the lag instead of 4, and such lookups come 64 at a time. A load also pauses for 10 instead of 40 ms, since it hardly uses the reads.

| One core | Load average | Highest median wait of a second, s | Longest wait, s |
| --- | --- | --- | --- |
| Equal shares | 120 to 145 | 8.1, 7.0 | 11.8, 10.7 |
| Shares by lag | 190, 290 | 4.8, 6.4 | 6.9, 8.4 |

So the longest wait is 2 s instead of 3.7 s above the median. Other runs of the final code, at load averages of 135 to 200 and with 0.5 to 2.8 s until the launch, took 8.7 and 18.3 s on one core, and 5.1, 9.2 and 12.4 s on two. A last series, at 65 to 97, took 5.4, 6.0 and 6.3 s on one core, and 5.0, 5.3 and 7.1 s on two. So the result is near the target of 6 s, and two cores show no gain over the unchanged code.
