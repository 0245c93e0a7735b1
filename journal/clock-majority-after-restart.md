# A worker's restart let future timestamps pass

**Found by** an independent tester of [the majority clock](worker-clock-majority.md), under a fast broker.

**How it showed.** With one fast worker of three, a restart of a correct one accepted 12 of 60 retries again. With one of two workers 25 minutes slow, 48 of 60.

**Cause.** Without a majority, an owner used its own clock at once. A slow owner also took the task's lead as ordinary input, and permitted every step below an hour.

**Fix.** A worker keeps the last majority's offset until its own wall clock is stepped. Test: `WorkerClockTest.fastOwnerKeepsTheMajorityClockAfterACorrectWorkerStops`.

An owner that has seen no majority, as with two workers, [uses the earliest clock](clock-without-majority.md).

**Failed attempt.** A task attribute permitted small steps beyond the limit only if the first timestamp had been beyond it. That fixed the slow worker's case, but tasks stalled in 38 seeds of `SimulationTest`, so it was withdrawn. Those seeds were not analyzed.
