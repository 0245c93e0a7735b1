# A fast first timestamp ended the comparison with the workers' clock

**Found by** a model reviewer of [the majority clock](worker-clock-majority.md).

**How it showed.** The brokers were 4 hours fast, a task's first timestamp 90 minutes, and the next ones rose in steps of 50 minutes. Stream time gained 150 minutes in no time, which expires IDs early.

**Cause.** A task whose time was beyond the workers' limit took the workers for slow, and checked only single jumps.

**First attempt.** Stream time never passes the workers' clock by over an hour. That stops every task of a slow worker, although its results are right, and broke four tests.

**Second attempt.** A constant offset expires nothing early; only a gain does. So the first timestamp's lead was added to the workers' clock. That still stopped a slow worker's backlog, which `ClusterChangeTest.slowWorkerProcessesInputWithoutLongGaps` forbids.

**Fix.** The lead is committed (`ClockLead`), and the limit applies only from the time at which the first entry can expire: the first timestamp plus the shortest lifetime of any store. A slow worker follows live input for good, and any backlog for one window. The lead ends once the clocks agree.

**Tests.** `MissingEvidenceTest.noEntryExpiresEarlyAfterAFastFirstTimestamp` and `slowWorkerFollowsLiveInputFromTheFirstRecordOn`. The former replaces a test that forbade one step of 40 minutes, which the payments rules permit under right clocks too. `fastFirstTimestampExpiresNoImportedId` needed no fix: an import gives the task its first time.

**Cost.** If the workers are over an hour slow from the first start on, and the task has begun with a backlog of over an hour, it waits as `CLOCK_DISAGREEMENT` one window later. In the simulation, event time can run 30 times as fast as the clocks under slow workers, so its operator now corrects their clocks at this stall too.
