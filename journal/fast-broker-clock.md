# A fast majority of brokers expired the window

**Found by** an independent model tester, who read what [the comparison of clocks](broker-clock.md) left open.

**How it showed.** On the simulated log, with two or all three brokers 8 days fast, one timestamp 8 days ahead advanced stream time by as much.

**Cause.** The brokers' majority alone judged a timestamp.

**Fix.** A worker cannot tell fast brokers from its own slow clock, so either verdict can be wrong. A record therefore waits, as `CLOCK_DISAGREEMENT`, if the brokers call it valid but it leads both the task's time and the worker's clock by over an hour. It continues once either clock is corrected, and the brokers' clock still decides its result. In the same situation, idle time follows the earlier clock.

| Option | Why not |
| --- | --- |
| Wait whenever the clocks disagree | One slow worker would process nothing |
| Distrust only a step of the brokers' clock | A restart forgets the step |
| Move the task | It would end on the one worker that shares the wrong clock |

**Cost.** A worker that is over an hour slow, as after a suspension, stops a task at the first gap of over an hour in its input.

**Limit.** Nothing can notice that the producer, the brokers and the worker are wrong together. Timestamps that rise in steps below an hour, and a task's first valid timestamp, look like a slow worker's ordinary input, and do not wait. `MissingEvidenceTest` shows all three.

**Tests.** `ClusterChangeTest.futureTimestampWaitsUntilAFastMajorityOfBrokersIsCorrected` and `idleTimeDoesNotFollowFastBrokers`.

A [later fix](worker-clock-majority.md) concerns what this one left open.
