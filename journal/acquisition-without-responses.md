# A worker that got no large responses kept a task in its acquisition

Found by an independent model tester: responses above 8,900 bytes did not reach a standby's worker, and the owner was killed. The task had no result for all 70 s of the fault, beside two healthy workers.

**Cause.** Every wait after the barrier counted as progress, unless the changelog's cursor stalled. The checks for tears and lost commits read batches on another connection, and the search for the rebuild start has a cursor of its own. The stall named none of them.

**Fix.** A wait for batches counts as progress only when one arrives. After such a wait has timed out, later attempts count only once they pass it, because each new barrier would otherwise reset the duration. The search reports its cursor's stall, and the stall's detail names the awaited step.

**Rejected.** Counting every wait after the barrier. An outage of the group's coordinator would then evict each acquiring worker, and with it that worker's running tasks.

**Cost.** None without a fault.

**Test.** `FailingFetchTest#taskLeavesAWorkerThatCannotReadBatchesDuringItsAcquisition`. Its first version passed without the fix, because the task simply returned to its target owner.
