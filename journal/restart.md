# A restart with 5 GB of state

**Problem.** Without a standby, a power loss stalled a one-core worker for about 10 s against a target of 4 s, and the
stall after `kill -9` grew by 24–31% at four times the state. This continues [start-up.md](start-up.md) and
[cold-start.md](cold-start.md).

**Method.** One worker with 13 tasks, about 225 million IDs and 1.5 million merchants (Zipf 0.8) on a virtual machine,
and one broker on another. One core had 2,500 events/s, two cores 25,000. A *stall* is the longest wait less the time
for which no worker process existed. A *cold* run is a kill, an emptied page cache and 1.3 s of downtime. Variants
alternate. Results were checked, except where noted. Identical runs differed by up to 1.8 times.

## Floors on the one-core machine

| Step | Cost |
| --- | --- |
| First use of memory, for the heap or the page cache, with or without huge pages | 4–6.5 ms per MB; 0.05 ms if it was in use in the last 2 s |
| Direct sequential read | 2 GB/s, with 0.04 ms of CPU per MB |
| Uncached 4 KB read, 32 at a time | 25–37 µs |
| Launch to join; to the first verdict | 1.2–1.7 s; 2.2–2.5 s, with nothing loading |

The guest returns freed memory to its host after 2 s, and appears to get no I/O for about 0.3 s meanwhile. So 450 MB of
filters cost at least 2 s, the other 150 MB 0.7 s, and start, replay and first results about 3.5 s of CPU.
**With filters in memory, 4 s is out of reach on that machine.** Mapping the files would not help: the page cache pays the
same. It could help after `kill -9`, but an evicted page would return unverified, so it was not built.

## Kept

| Change | Gain by itself |
| --- | --- |
| Plain worker options are parsed without picocli; filters are verified and decoded in the read buffer | Join 0.95 to 0.83 s; join to last verdict 1.55 to 1.12 s (3 runs, one core of a shared machine, unchecked) |
| Without standbys, tasks are opened and loaded during the checks on Kafka | Two cores, cold: last verdict 2.95 to 2.56 s, stall 4.79 to 4.54 s (4 runs). None expected on one core |
| Those tasks have an owner's share of the memory until they are placed | Last verdict 2.3 s (15 runs, next series). The heap had held 130–230 MB of filters that were loaded twice or truncated |
| `TLABSize=64k`, and a young generation of 64 MB until the first full collection | One core, cold: 9.1 to 6.9 s (5 runs; means 8.5 and 7.5). With default TLABs the first collection came after 5 s, with small ones and a lower pretenuring threshold after 12 s |
| First-tier thresholds at a quarter, which also saves steady CPU time | One core, `kill -9`: 6.9 to 5.7 s (8 runs). Cold: 6.9 to 7.8 s (5 runs; means 7.5 and 7.7) |

## Results

| `kill -9` on two cores at 2,500 events/s: median of 10, worst | 56 million IDs | 220 million | Growth |
| --- | --- | --- | --- |
| Before (bd82b47) | 3.28 s, 5.64 | 4.25 s, 4.99 | 30% |
| After (cbeaae6, with changes elsewhere) | 2.68 s, 3.32 | 3.09 s, 4.41 | 15%: **missed** |

Both workers ran on one machine and were killed in turn. The small state was on its root disk.

| Real power loss: median, worst | One core, 2,500/s | Two cores, 25,000/s |
| --- | --- | --- |
| Stall before (bd82b47, 3 runs) | 10.5 s, 13.0 | 4.41 s, 4.78 |
| Stall after (3d46723, 10 runs) | 7.2 s, 11.0: **missed** | 3.06 s, 3.31 |
| The same with the 0.8–1.5 s until the test launched the worker | 8.1 s, 12.1 | 4.0 s, 4.4 |

No task was rebuilt, and all 33 million results were correct.

## Failed

A task has about 9 large runs, so every design that answers before the filters are loaded makes 22,000 probes a second
at 2,500 events/s, in code that is not compiled yet.

| Option | Stall, against loading at once |
| --- | --- |
| Load no filter while recovering, until its block reads have cost as much as a load | 3.7 against 2.7 s (4 runs, shared machine, unchecked) |
| Load 3 or 4 of each line's 8 words first | One core 10.3 against 8.3 s; two cores 6.2 against 4.2 s (3 runs) |
| Keep nothing: sort each batch by hash and stream the filters through one buffer with direct I/O | Never caught up within 21 s (3 runs) |
| First-tier compiler only; second-tier thresholds at a fifth | Two cores: 4.2 and 4.5 against 4.1 s (3 runs) |
| Less first-tier inlining; still lower first-tier thresholds; naming the logging provider; a pretenuring threshold of 128 KB | Within the noise |

Reading the JDK and the class archive ahead was not tried: the first second waits for the disk for only 70 ms.

## Wrong guesses

- That these machines' power loss empties the whole page cache. It empties only the state disk's, so our runs drop the rest.
- That a restart every 16 s gives independent samples at 25,000 events/s. The worker had not always caught up, and the
  stall rose from 4 to 14 s over a series. Only its verdict times are used above. The one-core figures for truncated
  filters have the same flaw.
- That an import has ended when the state stops growing fast. On the shared machine, payments started without a check of
  the import's lag. The checker reported 4,059 wrong results; those that it listed were imported IDs accepted in the first
  seconds, and the totals after them. That history was then used for timing only. The other runs waited for a lag of 0.
  The cause was later [proved and fixed](import.md#order).

## 1.6 billion IDs

The set-up of [off-heap.md](off-heap.md#results), with results checked. **Other work kept the machine's load average between 50 and 290, also on the pinned cores**, so identical runs differ by up to 2.6 times, and no gain below was isolated. Each change answers a defect that a trace showed.

| Defect | Change |
| --- | --- |
| The first tasks to run took four fifths of the thread for small commits, and the last one was verified up to 3 s later | An owner's first MiB of changelog outranks running tasks. The spread fell to under 1 s |
| Loads of covered filters began after 1.5 s, in the middle of a one-core recovery | They wait for its end, unless the lag is long or grows |
| A batch of lookups loaded small covered filters on the task's thread | It uses the combined filter |
| A process that lived 9 s wrote no checkpoint. In a series of kills the tails grew to 320 commits, and the stall from 4 to 37 s | The first checkpoints are spread over the whole interval |
| The first commit waited 40 to 75 ms for LZ4's native library | A spare core loads it |

| `kill -9` | Load average | Longest wait, s |
| --- | --- | --- |
| One core, before | 50 | 4.3, 4.6, 5.3, 5.7 |
| One core, with the first two changes | 68 | 4.1, 4.2 |
| One core, with all | 95; 120; 220 | 4.1, 4.3, 4.6; 4.3, 5.4, 8.0; 4.1, 4.5, 7.9 |
| Two cores, with the first, second and fourth | 80 | 2.1, 2.1, 3.8 |
| Two cores, with all | 95; 120; 125; 130 | 2.0, 2.1, 2.2, 2.3; 2.4, 2.9, 4.8; 2.6, 2.7, 2.8; 4.5, 4.9, 5.1 |
| The same with 160 million IDs | 115 | 2.4, 2.5, 2.7 |

The only side-by-side comparison ran nine clusters on one otherwise idle machine, which overloaded it: p99 was 350 ms with empty state. Medians of six kills were 4.6 s before and 3.3 s after on two cores, and 28 and 14 s on one, where neither build always caught up between kills. A tenth of the state gave 3.3 and 6.4 s, and empty state on one core 5.2 s.

**1.5 s is missed**, and what remains is the JVM's warm-up. Of the first 3.3 s of CPU time on one core, the compilers took 1.1 s, the task thread 0.5, lambda linkage 0.24, class initializers 0.17, opening the tasks 0.18, uncovered filters 0.16, class loading 0.08, the election and placement 0.13 and JNA 0.03. These overlap. The TLS key comes 2 s after the join, and the fence adds nothing to the claim.

| Tried on two cores, in turn with the series of 2.1, 2.1 and 3.8 s | Longest wait, s |
| --- | --- |
| First-tier thresholds five times as high | 2.3, 2.6, 4.7 |
| Less first-tier inlining | 2.0, 2.1, 2.3 |
| Naming the logging provider and JNA's library path | 2.1, 2.3, 2.4 |
| First tier only, which gives up the optimizing compiler | 1.6, 1.8, 3.3 |

Not tried: replaying the tails before the placement arrives, and Java 25's cache of method profiles.
