# A lost control record restored a partitioner candidate

**Found by** a review of the [candidate set](unlearned-partitioner.md). On the simulated log, a key got state in two tasks.

**Cause.** The control topic lost the removal of a candidate, but kept the seeds. The task that had removed it repeats that only when it runs again, and no other task waited for it.

**Fix.** A worker that notices the lost tail appends the candidates that it knows before it restarts.

**Test.** `CandidateSetTest.workerRestoresARemovalThatTheControlTopicHasLost`.

**Rejected.** New seeds before each removal. A new application's first records would wait for all its tasks.

**Second fix.** The gap remained if no worker that had read the removal survived (`MissingEvidenceTest`). A log loses its tail only at an election. So a task that needs a removal first asks whether the control topic has had one since the seeds. If so, it appends a reset, and every task seeds the set again from its state.

**Cost.** After such an election, a key on which the candidates disagree waits until every task has run. Nothing waits once one candidate is left. While a worker of an older release counts, only the first fix applies.
