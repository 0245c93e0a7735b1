# Moving tasks off a slow worker

**Problem.** A model tester gave one of three workers 20 ms for each read, at 24,000 events/s. Waits grew for as long as the fault lasted, 55 s, beside idle standbys that had caught up, and `/ready` passed. With 10% of its CPU a worker waited 15 s, lost its tasks, and got them back. The stall verdict sees only a lack of commits, and balancing only arrival rates. This worker committed, and its input was average.

## Options

Only the last was built. The others fail a required case on paper.

| Signal | Finding |
| --- | --- |
| Lag in records | Its meaning depends on the rate: 100,000 records are a moment or an hour |
| The records' timestamps | Wrong for replays, imports and producers with a wrong clock |
| The wait alone, with a trial move and an undo | A partition that is too hot for any worker visits all of them. Nothing shows that an idle worker has recovered, so each retry costs another stall |
| Each worker's records per busy second | A partition with costly records looks like a slow worker. An idle worker has no figure, and a lightly loaded one a poor one: an event costs 13 µs in small commits and 2 µs in a backlog |
| **The wait as the trigger, and a measurement of the machine as the cause** | It is independent of the tasks, so it compares workers, names the cause, and shows a recovery without risking a task |

## The measurement

| Option for the CPU | Finding |
| --- | --- |
| The lateness of the control thread's wake-ups | Linux favors a thread that sleeps, and a quota delays only a process that exceeds it |
| A thread's CPU time against its wall time | A blocking processor, or the worker's own merges and compilers, look like a lack of CPU |
| `cpu.stat` or `schedstat` | Each misses some causes, such as a stopped process |
| **The process's CPU time, while a thread spins** | Chosen. A process that already uses 75% needs no spin |

The spin costs at most a tenth of a core for each task thread, and only on a worker whose input waits, that has a bottleneck, or that is compared with one. Standbys measure on the coordinator's request, because an old result says nothing about a fault of the whole host. The request follows the first slow result, so they measure during the second.

A worker declares its bottleneck itself, and repeats it in its heartbeats. So a new coordinator returns no task. The bottleneck also ends after a minute of running tasks without a lag: where every disk needs 2 ms, it would otherwise last for ever.

The undo compares throughput, not lag. Every receiver lags at first, and a new owner cannot know since when its input has been available.

## Results

`SlowWorkerTest` charges each simulated record CPU time and reads, and measures waits from the log alone. The longest wait was 1.80 to 1.85 s with 20 ms reads and 1.60 to 1.65 s with 10% CPU, for each of the three workers in turn. Its probe is a model.

Four further seeds showed two faults. A task that had waited 10 s for its turn reported `COMMIT_PENDING` for the moment of its commit, so another cause now counts only once it has lasted 3 s itself. And while all workers lagged, balancing moved three tasks, probably because a task that fetches rarely reports a stale lag. Balancing now only fills new workers in that state.

### Real brokers

Three brokers, three controllers, three workers and the client shared four cores of a machine at a load average of 20 to 80. Each row is one run, with every result checked and right. The fault lasted 45 s, or 40 s for the CPU.

| Fault | Version | Placements after | Longest wait | Finding |
| --- | --- | --- | --- | --- |
| 20 ms reads, 24,000 events/s | first | | 10.5 s | Healthy workers were degraded before and during the fault, and one worker ended with all tasks |
| The same | corrected | 1.7 s | 6.1 s | Only the slow worker lost tasks, once, with the right cause |
| 10% CPU, 12,000 events/s | corrected | 3.1 to 3.7 s | 8.8 s | The right cause, and no return. Balancing moved tasks between the receivers three times |

The first version had passed every simulation, whose probe has no noise. Its wrong guesses:

| Guess | Finding | Correction |
| --- | --- | --- |
| The median of three reads shows the disk | A busy host gave 5 to 16 ms without a fault | The fastest read of 300 ms |
| A bottleneck should report its last slow result until it has recovered | That was compared with the others' newer results | Workers report their latest result, and the coordinator holds its verdict for 10 s |
| A bottleneck is reason enough to move | One from a cold start moved tasks half a minute later | Input must still wait |
| Half of the others is enough | One fast worker degraded two | More than half |

Balancing now pauses during an evacuation, which was run only in the simulation.

**The target of 3 s is missed in these runs.** With a core for each of four workers, 25,000 events/s each and a fence of the slow one, `attest bench recovery --faults slow-cpu` gave 2.4 s, and 0.49 s for the return (one run, results checked). Slow reads were not measured there. The floor of this design is the wait of 1 s, a measurement of 0.4 s and a handover. The slow owner took 0.6 to 1.8 s to release its claims, which the fence now saves, and the saturated receivers needed 1 to 2 s more for their first commit, and several to catch up.

Without standbys, all tasks went to the first worker that had measured its speed. A worker is now selected by its load, and measures once it has the copy. On saturated brokers every worker spun every 3 s, so the interval doubles with each normal result, up to 24 s.

## Not covered

The first three were [covered later](slow-workers-without-a-cause.md).

- **Slow writes.** The time of a sync depends on the worker's own merges, so it would not compare machines. They are reported as `DISK`.
- **A disk whose cache answers the probe,** which always reads one block.
- **A worker that is less than three times slower,** or slow for another reason, such as its processor's remote calls.
- The pacing of handovers and of new copies still uses the lag in records. Their thresholds were measured, and 0.3.0 reports no wait.
- A new coordinator does not know of an undo, and can repeat that move once.
