# A slow worker kept its tasks unless a probe showed why

**Found by** the design of [slow workers](slow-workers.md), which left three cases out: slow writes, a processor that is slow on one worker, and a worker that is less than three times slower. In a minute, their waits grew beyond 10 s beside idle standbys.

**Fix.** That design rejected the wait alone, because a hot partition would visit every worker, and the rate alone, because costly records look like a slow worker. Together they suffice for a trial. The owner of a hot partition or a backlog processes more records than the others, and a slow worker fewer, while its wait grows. One such worker at a time loses its tasks for 2 minutes. If a receiver still lags after 30 s, the cause has moved along, and trials pause for 10 minutes.

| Wrong guess | Finding |
| --- | --- |
| Such a worker reports `BACKLOG` | It commits, so it reports no stall at all. Only another cause now excludes it |
| Compare the latest rates | Slow writes alternate between 0 and a burst. The rates are summed over the period of lag |

**A needless move.** `SlowWorkerTest.nothingMovesAfterAFaultOfAllDisks` failed after unrelated changes of timing. The last slow worker lost its tasks when its wait had already fallen from 7.5 s to 4.7 s. A wait that has fallen by a quarter within 5 s now starts no evacuation.

**Tests.** `UndetectedSlowWorkerTest`, in the simulation only. The waits now stay below 10 s.

**Cost.** A worker that stays slow gets tasks again after 2 minutes and a growing quarantine, and each return costs a wait of several seconds. A partition whose records are too costly for any worker moves its owner's tasks once in 10 minutes. Standbys measure their speed while an owner's input waits for 2 s.

**Limit.** A slow worker that processes as many records as most others, because it has more load, is left to the balancing.
