# A producer changes from seconds to milliseconds

## Problem

A count of seconds, read as milliseconds, is a time in January 1970. Once the producer is corrected, stream time jumps by 57 years, and every entry expires. A model tester sent 100 payments that way and retried them: all 100 were accepted again, with default settings and no fault.

The payments job stamps such IDs with the brokers' clock. That left library jobs, and the IDs that 0.3.0 has already stored.

## Options

| Option | Verdict |
| --- | --- |
| Treat timestamps before 1973 as invalid in the library too | Tests and replays of synthetic data count from 0, and their windows and times to live would stop working |
| Halt at a jump beyond a window | Sparse input jumps at every record, and a healthy system must not halt |
| Rewrite the live entries at the jump | 1.5 GB of changelog for each task of the main job, in one step that must be atomic |
| Record the step, and translate | Chosen: two numbers for each store, in the commit |

## Design

`EpochCorrection` has a store's last time below the limit and its first time above it. For one window after that, the store's expiry stays at the earlier time, and a lookup that finds nothing asks whether the entry was live then. Exports give such IDs the later time. A store that has never had a time below the limit pays one null check.

The step belongs to a store and not to the task, because an operator or an untimed input has its own time. A field marks a store as pending, since its own time can begin at any value. State of earlier releases has no mark, so a start sets it if the store's time is below the limit.

Timers and windows are not translated. They name times, and fire or close with their results when those times pass.

On a real broker, 0.3.0 stored 100 IDs in seconds; after the upgrade, the correction and a rebuild from the changelog, all 150 retries were duplicates. 0.3.0 itself accepted them again.

Any jump beyond a window is logged, at most once a minute unless it doubles.

## Wrong guesses

- The first version read each store's time in the execution's constructor. Operators are created by the first slice, so a store of a lagging operator would have taken the task's highest time. For the same reason, a commit before the first slice now expires nothing.
- The earlier time was first the store's time after any step. A model tester added a daily window: time stops at its end before the corrected record runs, and by then an hour's entries had all expired. Now only a record's own time counts, the commit holds it, and nothing later is deleted below the limit. A record that a timer sends to a stage still counts there.
- The first test expected an untimed input's store to advance at every record. Only writes advance it.
