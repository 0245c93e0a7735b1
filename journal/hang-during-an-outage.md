# A hanging worker kept its tasks during a broker's outage

**Found by** the fix for [an unreachable leader](unreachable-leader.md), which suspended every stall verdict while some broker answered no worker.

**Fix.** A task thread never waits for a broker, so one that does not finish its step is judged on its own: after the progress timeout, or three times that if several workers hang, and never for more than half of them. The time counts from the first report of the hang, because the task's stall can have begun with the broker's.

**Test.** `UnreachableBrokerTest.hangingWorkerLosesItsTasksWhileNoWorkerReachesABroker`.
