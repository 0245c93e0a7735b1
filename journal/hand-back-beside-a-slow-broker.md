# No task returned to a worker that missed a broker

Found by a model tester: while one broker answered after 900 ms, a restarted worker had 2 of its 4 tasks 42 s after it was ready.

**Cause.** A worker that missed any broker got no optional task, so that a task does not return into a cut. But a slow broker is missed by every worker that uses it.

**Fix.** Only the brokers that the present owner does not miss count. A task whose owner is unaffected stays there, because the receiver's transactions would delay it.

**Test.** `PlannerTest#workerThatMissesABrokerGetsTasksOnlyFromAnOwnerThatMissesItToo`. The tester's run was not repeated.
