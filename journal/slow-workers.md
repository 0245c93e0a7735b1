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

## Not covered

- **Slow writes.** The time of a sync depends on the worker's own merges, so it would not compare machines. They are reported as `DISK`.
- **A worker that is less than three times slower,** or slow for another reason, such as its processor's remote calls.
- The pacing of handovers and of new copies still uses the lag in records. Their thresholds were measured, and 0.3.0 reports no wait.
- A new coordinator does not know of an undo, and can repeat that move once.
