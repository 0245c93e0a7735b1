# A query stopped workers, and a failed loop did not

**Found by** an independent model tester.

**Symptom.** One query whose function overflowed the stack stopped three of four workers, because it was retried on each new owner. A checked exception, or a lack of heap on the control thread, ended a loop while `Attest.run` never returned.

**Cause.** `CommittedReads` caught only `RuntimeException`, and the loops no checked exception. The worker's end was a chain of future callbacks, each of which is lost if it runs without free heap.

**Fix.** Whatever a query function throws fails that query only. `GuardedReader` records a failure inside the store, even if the function catches it; the store is then closed and verified again. A loop records any `Throwable` in a field. `WorkerSupervisor` polls those fields on its own thread, and repeats the shutdown steps while they run out of heap.

**Tests.** `ThreadFailureIT.failureOfAReadFunctionFailsOnlyThatRead` and `WorkerSupervisorTest`. Both inject their `OutOfMemoryError` or use the stack; no test exhausts a real heap.

**Cost.** One more thread. A query that overflows the stack inside the store makes its task acquire again, for each retry within the query's 5 s.
