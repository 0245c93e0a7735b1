# Without a majority, a fast owner trusted its own clock

**Found by** a model reviewer of [the majority clock](clock-majority-after-restart.md).

**How it showed.** In a simulation with two workers, the owner and the brokers were 4 hours fast. A timestamp of that time advanced stream time, which expires IDs early.

**Cause.** Two clocks that disagree have no majority, and the owner then used its own.

**Fix.** A worker that has seen no majority uses the earliest clock that it knows: the coordinator knows all, and the others know the coordinator's. Publishing that clock as the majority's would have needed less code, but workers remember a majority, so a slow worker would have delayed tasks after its end.

**Test.** `WorkerClockTest.fastOwnerUsesTheEarlierClockOfTheOnlyOtherWorker` and `clockOfASlowWorkerCountsOnlyWhileItRuns`.

**Cost.** One of two workers that is over an hour slow can now stall the other's tasks too, with `CLOCK_DISAGREEMENT`.
