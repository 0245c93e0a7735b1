# A lost control record restored a partitioner candidate

**Found by** a review of the [candidate set](unlearned-partitioner.md). On the simulated log, a key got state in two tasks.

**Cause.** The control topic lost the removal of a candidate, but kept the seeds. The task that had removed it repeats that only when it runs again, and no other task waited for it.

**Fix.** A worker that notices the lost tail appends the candidates that it knows before it restarts.

**Test.** `CandidateSetTest.workerRestoresARemovalThatTheControlTopicHasLost`.

**Rejected.** New seeds before each removal. A new application's first records would wait for all its tasks.

**Open.** The gap remains if no worker that has read the removal survives, or until one has appended it. `MissingEvidenceTest` shows it.
