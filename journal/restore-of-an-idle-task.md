# The restore of a task without a result needs an acceptance

**Found by** a model tester, after `--start-from` and a failover. It is open, and gives no wrong result.

**How it shows.** A task has never written to its output, loses its changelog, and has unread input. The plan says that lost commits can have written results to a former topic of that name. Without unread input, no acceptance is needed.

**Cause.** A commit names an output's topic ID only once the task has written to it.

**Attempt.** `ResultCoverage.checkFirstResult` compared the output's ID with the one that the control topic had pinned before the halt. The test still showed the needless loss, and `IncompleteEvidenceTest#emptyOutputProvesNothingForAStateThatHasNotUsedIt` lost its real one, so the change was withdrawn.

**Not tried.** Every commit, and that of a failover, could name the IDs of unused outputs. The present attribute cannot, because plans and the audit take it for proof of a result.

**Test.** `IdleTaskRestoreTest`.
