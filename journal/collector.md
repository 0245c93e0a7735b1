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
