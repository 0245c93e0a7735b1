# Moving a task to a new worker

**Problem.** A moved task should stall for under 500 ms. It stalled for 0.5 to 1.1 s on one-core workers, for 1.5 to 2.6 s on slow machines, and for 5 s with 5 GB of state.

The figures are from three workers pinned to one core each, with 12 tasks and one broker, on a 32-core machine at a load average of 30 to 90. The speed of a core varied by a factor of 2 from minute to minute. Unless they are marked as checked, the figures are the longest wait of a rolling restart, timed from the input's timestamp, and results were not checked.

## Steps

One hand-back at 2,500 events/s per worker, before any change:

| Step | ms | Floor |
| --- | --- | --- |
| Placement until the old owner's tombstone is read | 40 | one commit and one append |
| Claim and barrier | 100 | two appends |
| Running until the first result | 320 | one fetch and one commit |
| The wait keeps growing | 930 | 0 |

Wrong guess: that the round trips of the protocol were the cost. Between two warm workers the whole move took 50 to 140 ms. The new worker processed about 300 events/s for 1.5 s while 1,300 arrived.

## What each change gained

| Change | Cause | Longest wait, ms, at 2,500 events/s |
| --- | --- | --- |
| Before | | 567, 652, 1,416 |
| A time limit for standbys, and two thirds of the thread for busy owners | The restore budget counted bytes. 256 KiB is 2 ms in a warm JVM, but tens of milliseconds in a new one, against 2 ms for each running task | 472, 527, 635 |
| The warm-up | About 75 µs per event in the interpreter, and the compiler on the same core | 332, 430, 460 |
| Pacing, together with the [fetcher](kafka-clients.md) | All tasks arrived at once. At 25,000 events/s one hand-back went from 906 to under 400 | 268, 316, 317 |

Two smaller changes landed with the first and were not timed alone. The old owner processes until its last transaction starts, which saves what is left of the transaction in flight. The new owner commits when it has caught up; it used to commit after its first slice, so that most of the backlog waited for the next interval.

## Checked results

From `attest bench recovery`, with 1 million IDs. The systems ran one after the other. Cells are medians in seconds, with the range.

| Fault | Moved tasks | Other tasks | Released build: moved, other |
| --- | --- | --- | --- |
| Rolling restart, 2,500/s (n=6; released n=3) | 0.27 (0.24 to 0.32) | 0.25 (0.20 to 0.28) | 0.58 (0.53 to 0.62), 0.22 |
| Rolling restart, 25,000/s (n=5; released n=3) | 0.55 (0.26 to 0.95) | 0.17 (0.16 to 0.18) | 1.14 (0.75 to 2.42), 0.19 |
| Scale out, 2,500/s (n=3) | 0.42 (0.23 to 0.44) | 0.24 (0.24 to 0.29) | not measured |
| Scale in, 2,500/s (n=3) | 0.25 (0.24 to 0.25) | 0.25 (0.25 to 0.26) | not measured |

An earlier series at 25,000/s, on a build that deferred its fetches until shortly before each commit, gave 0.77 (0.51 to 1.02) and 0.30.

## The warm-up

| Option | Why not, or why |
| --- | --- |
| Run the application on the standby's state and discard the result | Warms everything, but runs user code on unverified state |
| Run the application on an empty scratch store | A processor with a side effect would see every record as new, and the code that reads files would stay cold |
| Lower compilation thresholds | The compiler's work would still fall into the stall |
| **Built-in code on generated records, in a write buffer on the standby's store** | Chosen. It leaves the application's own code and the commit's encoding cold |

Rounds of 256 records took 86, 43, 29, ... and finally about 5 ms; 24 of them take half a second. A round that is already fast ends the warm-up, so a simulation runs one. A worker that owns a task skips it: real input warms it just as well.

## Pacing

A target first took half as many tasks per plan as it ran. `GroupingTest` then failed: in a rolling restart with 1.5 s per worker, 27 of 256 tasks did not return to their workers, against 2 without pacing. Which worker lost a task is known only to the coordinator and the deputies, and all three were replaced during one hand-back. Twice the running tasks leaves 10. The input lag, not the batch size, is what protects a slow worker.

The limit is 256 records per thread and needs no rates: it is a measure of queued work. It expires after 30 s because a saturated cluster must be balanced too, and because a merge of two inputs can hold records back for good. A donor's lag defers nothing, since a move relieves it.

## Not solved

- **25,000 events/s on a slow core.** Between the 5th and the 9th second of a new JVM, the first checkpoints and merges take up to 0.3 of the core, C2 up to 0.6, and a young collection up to 0.14 s. Linux shares the core evenly, so when it ran at half speed the tasks fell behind by up to 0.8 s, well after the move. Lower priorities for those threads need `-XX:ThreadPriorityPolicy=1`, which prints a warning for every user but root.
- **Claiming while the old owner releases, or while the coordinator fences,** would save one append and one fetch. It changes the protocol, and was not built: from detection to running now takes 45 to 55 ms here.
