# The rollback of an output's partitioning halted a healthy task

**Found by** an independent model tester. An output went from `SAME_AS_INPUT` to `KEY_HASH` and back. A task without input in between halted with "has lost commits".

**Cause.** Its last commit still had the [offset](lost-tail-without-checkpoint.md) from which all results in its partition were its own, so it took other tasks' results for those of lost commits.

**Fix.** An acquisition writes a baseline whenever the task's exclusive outputs differ from the recorded ones, not only when one is missing.

**Test.** `OutputPartitioningTest`.

**Second fix.** A task that was never acquired in between still halted (`MissingEvidenceTest`). Now a task records on the control topic that an output is shared before it writes there. That topic's results are never evidence again, and its commits pay for [write receipts](shared-output-loss.md) even after the rollback.
