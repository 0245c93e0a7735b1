# The chaos test forbade a documented halt

Found by an independent model tester: `ChaosIT` failed with the extended faults and seed 7002, although every result was right.

**Cause.** A processor hung for 7.8 s, over twice the progress timeout, so two tasks halted as the manual says. The test forbade every halt.

**Fix.** It permits that one kind of halt, and only in a run in which a hang has lasted that long. Faults, timing and seeds are unchanged.

**A second failure of that seed.** The hung worker was killed as its hang ended, before it had reported the return of its calls. Two records then stayed held for an operator, and 9,947 results were outstanding. A retry after the worker's death was considered and rejected: a liveness probe also kills a worker whose call never returns, and `FailedRecordIT` requires that such a record hangs no later owner. After a hang of that length, the test now follows the stall's advice and runs `recover retry`. It still requires every result.

**Attempt.** [That retry was built](../experiments/retried-hang/README.md) and run with `FailedRecordIT` on a real broker. After a hang that had ended, the next worker neither halted nor timed out. With a call that never returns, the next worker's thread hung again for twice the progress timeout, with all its tasks, which `callThatNeverReturnsBlocksOnlyItsTaskAndNoLaterOwner` forbids. Only calling the record tells the two apart, so the change was withdrawn. The run was stopped before JUnit's summary; these findings are from its log.
