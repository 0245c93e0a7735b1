# More input partitions without more tasks

## Problem

Adding partitions to an input halted every task, and the only way on was a new topic, an export and an outage. The common
partitioners take a hash modulo the count, and `h mod kT mod T = h mod T`. So if task t reads t, t + T, ..., no state has to move.

## Representation

| Option | Verdict |
| --- | --- |
| A partition number in each position | A new commit format, and every attribute that holds an offset needs it too |
| One queue that hides the partitions | Handovers, covering requests, table gaps and record decisions all work with the offsets of one partition |
| An input name, `topic` or `topic@partition` (chosen) | Positions and attributes are already keyed by a string, so no codec changes and older data is valid as it is |

An added partition is one more input of the task, with its own queue and checks, that shares the processor. `MergeGroup` already
merges inputs by timestamp. A new count ends the execution, and the task is acquired again; no running execution changes its shape.
The name holds the real partition, so a tool can parse it without the task count.

The identity record keeps the task count for an input. A larger pinned count means that an operator has accepted it, so acceptance
needed no new record. Nor does the rule about partitioners: a task already revokes each hash that one of its keys contradicts, for
the queries. A job without `checkPartitioning` now revokes them all when none is left. Otherwise a task with few keys could
not know that the producers have a custom partitioner.

## Finding the partitions

The periodic check runs every 30 s, and a wait may grow by 1 s. Each worker now asks any broker twice a second for one partition beyond the last,
whose answer has the same size for any topic. That lags by the metadata's delay, which is harmless, because a key in the wrong task
is still excluded by the controller's answer (`partitioning.md`).

A task that runs ahead of a partition which it does not know would expire that partition's IDs.

| Option | Verdict |
| --- | --- |
| Probe after each fetch | Exact, but a round trip in every wait |
| Trust a probe for 2 s of the worker's clock | A record can jump by a whole window within that time, and a paused process has no such bound |
| Let timestamps lead a probed record by 10 s (chosen) | Needs no clock. Live input never waits, and a backlog needs one probe |

Floors and idle time advance without a record, so they send a probe together with their offset lookup.

## Ordered stages

The first plan made each partition a source with its own floor, which keeps `requireDeterminism()`. But the new partitions are idle
until the producers refresh their metadata, by default for up to 5 minutes, so every record would wait for the maximum delay. An
untimed source would also need a watermark round for each record. So the partitions are merged first and count as one source. That merge depends on
arrival, so a deterministic job halts until an operator accepts it. The time of a head is a promise, so it is recorded when
the head is selected: another partition can receive an earlier record before the call.

## Replays

A timestamp merge does not reproduce the live order, in which an idle partition is skipped. If a retry has an earlier timestamp than
its payment, the replay would accept the other one. `attest recover` therefore reads the order from the results, and commits it as runs of
(partition, end offset). A cut-over from a backup [admits the payments in steps](cutover-order-of-a-grown-input.md) instead.

## Other counts

Copying the misrouted records to their partitions would show them twice to the topic's other readers. Growing on to a multiple
needs no tool, but hides the uneven period from a worker that was down. So a grown input keeps checking every key against
the learned partitioner, and a key that fits none is a bad record instead of new evidence.

## Wrong guesses

- The first probe time was 0, and a monotonic clock can be negative. Such a worker never probed. The simulation found it as a silent stall.
- An added partition first started at its log start, like any input without a position. Retention during an outage would then skip records
  silently. It starts at 0 unless it existed before the task's first position.
- Growth at feature level 3 first halted the tasks. A halt stops the upgrade that would end it, and the level is also 3 for a moment after the loss of the control
  topic. It is now a stall.
- The recovery first replayed each partition by itself. Generated damage showed that a replay then differs if another partition has lost its records.
  All are replayed, or none.
- A cut-over could end while a partition that was added meanwhile stayed held. The command now compares the count, and starts again.

## The merge during a cut-over

Two of 40 seeds of `MigrationSimulationTest.backupOfAGrownInputIsRestoredExactly` gave a payment at the edge of its window the wrong status. The last part of a cut-over's replay reads no imports, and did that by skipping all gates of the `MergeGroup`. Those now include the gate that keeps a partition behind a sibling that only seems idle, so a record could overtake an older one and advance stream time. The replay now skips only the gates of priority inputs. Twelve seeds had passed, which was too few: a reordering by a few seconds changes a status only at the window's edge.

## Independent test

A model tester sent 38,180 payments while the input grew from 3 to 6 and 12 partitions, once while all workers were down, with producers on both counts and 5 kills. Its own oracle found no wrong result.

## The wait on a real broker

One broker and one worker with 4 tasks got 500 payments/s, on 4 shared cores of a busy machine. The input grew from 8 to 16, 24 and 32 partitions, and the producer refreshed its metadata every 100 ms. The longest wait in the 2.5 s after each growth was 626, 624 and 512 ms, and 214 to 382 ms in the other periods. The reacquisition of 2,048 tasks at once is not measured.

## The cost for a task with one partition

`LibraryBenchmark` with 10 million records and 100,000 keys, alternately before and after the change, on 4 shared cores of a busy machine. The figures are ns of processing for each record, and the difference is inside the noise.

| Job | Before | After |
| --- | --- | --- |
| payments | 1,338, 1,281, 1,288 | 1,331, 1,309, 1,237 |
| forward | 213, 206, 232 | 259, 237, 202 |
