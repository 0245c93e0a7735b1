# One scheduler for a thread's tasks

## Problem

Four classes divided a thread: slices by lag, a queue of backlogs, a budget of bytes and time for restores, and deadlines
for idle tasks. None bounded a step, so with 2,048 busy tasks an acquisition waited for a slice of each. Every task that
had been refused was stepped again in every step.

## Design

A deficit round robin over four roles, with a FIFO queue in each. A step is a round.

| Role | Quantum per round, ms | Turn of one task, ms |
| --- | --- | --- |
| Running | 16 | 1 to 4, by its lag against the mean |
| Running with a backlog | 8 | 128, for the [CPU cache](backlog.md) |
| Owner that restores | 4 | 2 |
| Standby | 2 | 2 |

The last two are 16 times as long on a thread without a running task. Work costs the larger of an estimate and the
measured time: the clock counts milliseconds and stands still in the simulation, while an estimate is 30 times too low in
a new JVM.

One flow per task was rejected without a measurement. Backlogs need long turns, so they would all save up and then spend
at once, and standbys would get a share that grows with their number.

## Results

Old and new differ only in the scheduler. The machine had a load average of 20 to 200 on 32 cores.

| Measure | Old | New |
| --- | --- | --- |
| 16 partitions, both on the same core at once: million output offsets in the first 40 s, unchecked | 1.54, 2.29, 2.50 | 1.47, 2.41, 2.63 |
| 16 partitions, in turn, checked: thousand events/s | 204, 419, 261 | 226, 346, 227 |
| 2,048 partitions, in turn, checked: thousand events/s | 187, 95, 102 | 161, 127, 104 |

The first row shows no loss within 5%, but much of it is compilation. The runs in turn vary by a factor of two, and could
hide a loss of a fifth.
