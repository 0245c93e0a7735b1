# The heap of a worker with 200 million IDs

**Problem.** A pause near the 1 s failure timeout moves a healthy worker's tasks. Half of a 1,200 MB heap did not hold
the filters of 200 million IDs, and 3/5 of it nearly fills the default old generation of 800 MB.

**Decision.** The serial collector with `NewRatio=3` (900 MB old), `PretenureSizeThreshold=1m`, and 3/5 of the heap for
the stores. All figures are from one pinned core of a shared machine; results were not checked.

| Backlog of 8 million events, with 416 MB of arrays in place of filters | Young pauses: count, longest, sum | Full: count, longest |
| --- | --- | --- |
| `NewRatio=2` | 70, 47 ms, 1.7 s | 8, 152 ms |
| `NewRatio=3`, side by side with it | 93, 59 ms, 1.8 s | 9, 122 ms |
| `NewRatio=4`, while the machine was slower | 125, 190 ms, 4.6 s | 8, 166 ms |
| `NewRatio=3` and a threshold of 3 MB, side by side with it | 104, 215 ms, 4.6 s | 8, 198 ms |

So 3 costs no more than 2, and leaves room for full memtables. Without the arrays, `NewRatio=7` doubled the time in
young pauses.

A real worker with 200 million IDs of 4 bytes was then restarted and given 150,000 events/s for 55 s. It held 424 MB of
filters, which is all of them, and its peak resident size was 1,352 MiB. The longest of 75 young pauses was 208 ms, and
three full collections took 69–73 ms. The earlier 0.3–0.85 s predate the store's move to large arrays.

## Wrong guess: that long young pauses are copying

Nine tenths of the collector's samples in a rebuild were page faults. The first use of memory that the hypervisor has not
backed yet costs up to 5 s per GB, and promotion pays that inside the pause. A program that only allocates 416 MB of
arrays paused for 340–1,130 ms in 3 of 12 runs without pretenuring, and for 21–30 ms in the others. Pretenuring moves
those faults to the allocating thread.

**Remaining risk.** Filters below 1 MB, as on a worker with hundreds of tasks, are still promoted in a pause, up to
240 MB at once. `-XX:+AlwaysPreTouch` would prevent the faults, but adds them to every restart.

## Wrong guess: that native memory grows

Three backlog runs with 100 million IDs on one core peaked at 1,385, 1,836 and 2,355 MB resident, and took 5.5–8.1 µs per
event. Direct buffers and malloc arenas were suspected. The workers' command lines showed the cause: they inherited the
`JAVA_OPTS` of the benchmark's own JVM, `-Xmx2g -XX:+UseG1GC -XX:MaxGCPauseMillis=20`, which override the launcher's heap
size and collector. A heap of 2,147 MB and the usual 150–200 MB outside it account for the highest peak. The peers
ignore the variable.

`./attest bench` now removes `JAVA_OPTS` from the environment of its JVM. To measure workers with other options, give
`--launcher` a script that sets them. G1's share of the CPU time in those runs was not measured separately.

## With filters outside the heap

**Problem.** The launcher [changed to G1](off-heap.md), whose barriers [slow a backlog](backlog-regression.md). The failure timeout is now 300 ms, and the target for a pause is 50 ms.

**Decision.** G1 stays, with `MaxTenuringThreshold=1` and without safepoint polls in counted loops. The release's serial collector had both properties. **No variant meets 50 ms.**

Four workers drained backlogs side by side, with 100,000 or 9 million merchants; some then rebuilt their state. Equal variants differ by about 4%. A core counts as contended if other processes took a tenth of it or more.

| Variant | CPU per event against G1 | Longest young pause of a run, ms | Full collections, ms | Longest pause on a contended core, ms |
| --- | --- | --- | --- | --- |
| G1 with a goal of 20 ms | | 69 to 104; 79 to 181 with 9 million merchants | None | 252 |
| **The same with the two options** | 4%, 4% and 6% less on Java 17; 0%, 0% and 6% more on 25 | 69 to 90; 97 to 146 with 9 million merchants | None | Not run |
| G1 with at most 64 or 128 MB young | Collection takes 100 to 150 ns instead of 20 to 75 | 74, 96 | None | 152 to 208 |
| G1 with at least 200 MB young | 4% and 5% more | 139, 156 | None | Not run |
| Serial, 48 to 100 MB young, arrays from 256 KB pretenured | 2 to 5% less | 52 to 151 | 40 to 135, every 3 to 8 s | 204 |
| The same with 150 to 200 MB young, also only after the first full collection | 2 to 6% less | 138 | 64 to 105 | 490 |
| Serial, 300 MB young, arrays from 1 MB pretenured | 2% more | 198 | None in a minute | Not run |
| Parallel with one thread and 100 MB young, on Java 25 | 6% less | 103 | 110 | Not run |

A small live heap does not make a full collection short: 200 MB take about 65 ms, and 550 MB about 80. They recur for as long as a backlog or a rebuild lasts, which is when a worker has just taken over tasks. G1's long pauses come while the heap's used size reaches new highs, so they are probably page faults.

Without the polls, the longest time to reach a safepoint with 9 million merchants was 7 ms, as with them. The collector changed neither the CPU time at 2,500 events/s (0.088 to 0.101 cores with G1, 0.088 with the serial collector, 0.069 for the release) nor the time to the first result. The two options left a restart at 1.6 to 1.9 s.

With 9 million merchants, the two options gained nothing in one run: 4,967 ns per event against 4,803 without them and 4,340 for the release. The rebuilds took 31.4, 32.1 and 30.8 s, with longest pauses of 142, 130 and 133 ms.
