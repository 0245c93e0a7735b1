# A job without stores reordered a key that had moved

**Found by** an independent model tester. Partitions were added during a backlog, and a key's 100 later results were committed among its 500 earlier ones.

**Cause.** Only jobs with state had a `ResizeGate`, although the order of results needs it too.

**Fix.** Every job has it.

**Test.** `DeploymentTest.jobWithoutStoresProcessesNoKeyThatHasMoved`.

**Cost.** With an unknown partitioner, one request per fetch.
