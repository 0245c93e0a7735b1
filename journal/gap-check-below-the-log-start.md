# The gap check prevented the repair of a truncated changelog

Found by an independent model tester, in the fix for a [lost claim](lost-claim.md). After the failover of an idle task, a purge of its changelog ended the session and halted the task. Before that fix, the owner wrote its state again.

**Cause.** The first commit after a barrier reads the changelog from that barrier on, and failed below the log start. The simulated log skipped deleted offsets.

**Fix.** The check continues at the log start. It cannot see another session's commit among the deleted records.

**Test.** `LogContract.gapCheckContinuesAtTheLogStart`, on real brokers and on the simulated log.
