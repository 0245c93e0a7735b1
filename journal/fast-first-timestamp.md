# A fast first timestamp ended the comparison with the workers' clock

**Found by** a model reviewer of [the majority clock](worker-clock-majority.md).

**How it showed.** The brokers were 4 hours fast, a task's first timestamp 90 minutes, and the next ones rose in steps of 50 minutes. Stream time gained 150 minutes in no time, which expires IDs early.

**Cause.** A task whose time was beyond the workers' limit took the workers for slow, and checked only single jumps.

**First attempt.** Stream time never passes the workers' clock by over an hour. That stops every task of a slow worker, although its results are right, and broke four tests.

**Fix.** A constant offset expires nothing early; only a gain does. So the first timestamp's lead is committed (`ClockLead`) and added to the workers' clock, and the ordinary limit and dispute apply to the sum. A slow worker still follows live input. The lead ends once the clocks agree.

**Tests.** `MissingEvidenceTest.timeGainsAtMostAnHourOnTheWorkerAfterAFastFirstTimestamp` and `slowWorkerFollowsLiveInputFromTheFirstRecordOn`. The former replaces a test that forbade one step of 40 minutes, which the payments rules permit under right clocks too. `fastFirstTimestampExpiresNoImportedId` passed before: an import gives the task its first time.

**Cost.** Under workers that are over an hour slow, a backlog of over an hour that begins beyond their clock waits as `CLOCK_DISAGREEMENT`, as one that begins before it already did.
