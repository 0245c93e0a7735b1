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

Two smaller changes were made with the first and were not timed alone. The old owner processes until its last transaction starts, which saves what is left of the transaction in flight. The new owner commits when it has caught up; it used to commit after its first slice, so that most of the backlog waited for the next interval.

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

## Dry runs of the application

The figures from here on are from `attest bench recovery` with every result checked: three one-core workers, 30 to 50 million IDs, one broker unless noted, and a load average of 25 to 50. Both builds logged each commit and transition.

At 25,000 events/s, moved tasks still stalled for 1.3 s. The slowest move of a rolling restart, 1.66 s:

| Age of the JVM, s | What happened | The task thread's share of the core |
| --- | --- | --- |
| 3.9 | The first task arrives. Placement to running takes 80 ms, and the first commit 80 ms more | |
| 4.4 | Two more tasks. No wait exceeds 0.3 s | 30 to 50% |
| 5.1 to 5.5 | The first young collection, 385 ms. Two more tasks arrive | 0 |
| 5.6 to 7.2 | The first background jobs of eleven copies take 40%, and the compilers 25%. About 8,000 events/s are processed | 15 to 20% |
| 7.2 to 9.5 | C2 takes a third. The tasks catch up | 35 to 50% |

The floor is the protocol, about 0.16 s. In a profile of the first 10 s, 40% of the task thread's time was in the interpreter and 22% in C1 code. So the built-in warm-up was too short, and ran the wrong code for a longer one to help. A move is optional, so all of this can happen before it.

| Option | Why not, or why |
| --- | --- |
| More rounds of built-in code | Not run. C2 would optimize for the wrong processor, and the fetcher would stay cold |
| Sample records from the application | Not run. Their branches differ from real input's, and the fetcher would stay cold |
| **The application on the real input after the standby's last commit, repeated, with its effects discarded** | Chosen, as an opt-in, because user code can have side effects. It also opens the input connections, encodes batches, and outlasts the first collections and checkpoints |

A copy stops applying its changelog for 250 ms while it has the runs; otherwise its records would become duplicates. A run is as large as the input of that time, so 400 runs scale with the load. The limits were not tuned, and the parts were not timed alone.

| Moved tasks, s | Before | Dry runs | Other tasks, with dry runs |
| --- | --- | --- | --- |
| Rolling restart, 25,000/s, three series each | 1.34 (1.02 to 1.66), 1.35 (0.99 to 1.68, profiled), 1.37 (0.85 to 1.80); n=3 each | 0.19 (0.19 to 0.21, n=4), 0.25 (0.21 to 0.32, n=3), 0.27 (0.23 to 0.33, n=5) | 0.19, 0.22, 0.27 |
| Hand-back after a kill, 25,000/s | 1.81 (0.90 to 1.89, n=3) | 0.19 (0.17 to 0.21, n=4), 0.24 (0.23 to 0.28, n=5) | |
| Scale out, 25,000/s | | 0.26 (0.22 to 0.28, n=3) | 0.25 |
| Rolling restart, 2,500/s, three brokers on the workers' six cores | | 0.52 (0.39 to 0.61, n=4) | 0.36 |
| Hand-back and scale out, the same | | 0.38 (0.35 to 0.41, n=4), 0.36 (n=2) | 0.33 |

Two old series ran before the new ones and one after. The first new figure of a row differs from the old build only by the dry runs; the others include later changes elsewhere.

With three brokers short of CPU, a commit took 60 to 180 ms, and the p99 without faults was 244 ms. The move of 0.61 s was then four transactions in sequence (each owner's one in flight, the old owner's last and the new owner's first) and three appends. Moves between warm workers took as long.

The cost: a new worker is ready 4 to 10 s later, and uses a core meanwhile.

One failure: the first version shared the restore budget, and ended after 1 s without a record. Other copies used up that budget, so one hand-back in four had no warm-up and took 0.93 s. Runs now have their own time slice, and only a fetch that finds no record counts as idle.

## Running tasks beside an owner's rebuild

With no standbys and 40 or 80 million imported IDs, one worker was destroyed. In twelve rebuilds at 2,500 and 25,000 events/s, the p99 of the other tasks rose by a factor of 1.1 to 2.0 (median 1.4) in ten. It rose by 3.6 and 3.7 in the first rebuild of each series, in which the rebuild's code was cold. The target of 1.5 is missed. The long waits were:

- steps of up to 0.3 s, while flushes and C2 left the task thread a quarter of the core. An import's commits are large, and each is applied at once;
- young collections of 75 to 150 ms while the heap grew;
- the rebuilt task's first slice, 370 ms, which indexes its full memtable.

Two changes were switched on and off every second or two in eight of those rebuilds, and dropped. The mean p99 of a second was 282 ms with neither (n=5), 251 ms when restores paused after a long step until the running tasks had no input left (n=6), 237 ms with background threads at nice 8 (n=7), and 296 ms with both (n=5). Applying a commit or building the index in slices was not tried.

## The receiver ends the run

An owner released a task as soon as it read the placement, which rests on a report up to 2 s old. It now runs the task until the receiver's claim, and a copy that is behind does not claim. That delays a move by one append, and adds nothing to the stall. A further handshake before the placement would have had the same race. Feature level 1 keeps the old order, because a receiver of the first release waits for the release.

The floor is the old owner's last transaction, its tombstone, the barrier and the new owner's first transaction: about 13 replicated appends.

Four one-core workers, 48 tasks and 40,000 events/s with Zipf 1 were restarted in turn, each beside two busy loops on its core. The longest waits of the four rounds were 1.2, 4.2, 2.7 and 2.3 s before, and 2.2, 1.0, 1.0 and 0.5 s with this change and many others: one checked run each, at a load average of 40 to 75. The 2.2 s followed a batch that tripled the load, so a batch now adds half. Later runs, at load averages of 120 to 330, had right results and meaningless times.

A standby that cannot reach its changelog's leader still claims. The task then moves back as after any cut.

## A restarted worker as successor

At 400,000 events/s, a kill 28 s after another worker's restart stalled for 7.3 s, on a host that took a tenth of the CPU time. The restarted worker claimed the tasks only 6 s after the kill. That run's log was not kept, so the cause is inferred from the code and from a smaller run.

With 26 copies that lacked 15 s of 40,000 events/s, a new JVM on one core had replayed 20 of them 5 s after it joined. The other six had changed to transfers of 1.5 MB, which took 2.5 s each, mostly for handshakes and cold code. Two more transfers were refused, because the replay had passed their checkpoints. A copy neither replays nor claims during a transfer, and a busy source or receiver runs one for a tenth of the time.

A transfer now counts as 64 MiB longer than it is, so a copy replays at least 16 MiB of changelog. All 26 copies were then standbys after 3.9 s instead of 5.5 s (one run each, on a loaded machine). An owner's verification no longer yields to the running tasks. That pause also had a detector of its own, from lags and stall causes; it now uses the [wait](slow-workers.md).

## Not solved

- **25,000 events/s on a slow core, without dry runs.** Between the 5th and the 9th second of a new JVM, the first checkpoints and merges take up to 0.3 of the core, C2 up to 0.6, and a young collection up to 0.14 s. Linux shares the core evenly, so when it ran at half speed the tasks fell behind by up to 0.8 s, well after the move. Lower priorities for those threads need `-XX:ThreadPriorityPolicy=1`, which prints a warning for every user but root.
