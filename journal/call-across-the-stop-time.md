# A graceful stop delayed a record whose call emitted two timestamps

**Found by** a campaign of random jobs: 1 of 1,827 seeds failed with "a record that arrived on time counts as delayed" (`--event-time --seed 9201574` at 9ba3a1a6). The code is that of 0.4.0.

**Effect.** At the SIGTERM of a worker that owned all tasks, one call of an `UNTIMED` source could send a record to a stage at a later logical time. That record then joined a later row. With `requireDeterminism`, the task halted at a record that had arrived on time. The call must emit several timestamps to ordered stages.

**Cause.** The [drain](stage-migration.md) stops all calls at one time. The time of an `UNTIMED` source is known only from what it emits, so `StageSender` discards a call that emits at or beyond the stop time, and raises the source's floor to that time. If the call had already emitted an earlier record, the floor was above that record when the call ran again.

**Fix.** A call that has emitted below the stop time completes. `OrderedStop` then sees a last call at or beyond its time, and chooses a later one. Both only delay calls, so neither changes their order.

| Option | Result |
| --- | --- |
| Complete the call, and keep the stop time | Right results, but the later record stayed in its stage, whose removal then waited: 21 of 24 results |
| Also repeat the stop at a later time | Chosen: 24 of 24 |
| Hold the call without a floor | Not built. The source never reaches the stop time, so each such drain times out |

**Cost.** If each call of a busy source emits a timestamp beyond the next call's first, no time separates two calls. The drain can then reach its timeout of 15 s, and the removal of a stage needs a pause of the producers, as with a feedback delay. This follows from the code, and was not run.

**Wrong guess.** The seed passed before a series of changes to the operators' holds, so those were suspected first. It failed with them reverted too.

**Tests.** `StageDrainOrderTest#callThatEmitsOnBothSidesOfTheStopTimeKeepsItsTimes` shows the later row and the halt without the fix. `#stageWithARecordOfTheLastCallBeyondTheStopTimeIsRemoved` fails with only its first half.
