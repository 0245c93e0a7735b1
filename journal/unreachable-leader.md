# A broker that no worker reached caused evictions

Found by an independent model tester: while a leader answered no worker, healthy workers lost their tasks in turn.

**Cause.** A stall counted as common only if most workers had it. The brokers' probes were ignored.

**Fix.** It is also common if a stalled worker misses a broker that another misses too and none reaches. A worker that hangs for another reason [at first](hang-during-an-outage.md) kept its tasks during such an outage.

**Test.** `UnreachableBrokerTest#commitThatWaitsForABrokerWhichNoWorkerReachesMovesNothing`.
