# SIGTERM stopped the input for a whole transfer

Found by an independent model tester: a worker that owned every task got SIGTERM while its replacement was still receiving files. No payment had a result for 34 s; 0.2.0 paused for 0.2 s.

**Cause.** The fix for the rollback of repartition stages stops the sources, so that the last worker can empty those topics. It counted the payments job's import topic as a stage, and it resumed the sources only after another worker's claim.

**Fix.** Sources stop only for topics that they write, and resume as soon as another worker's copy advances.

**Cost.** If that receiver then dies, the stage is not emptied, and its rollback waits as after a crash.

**Test.** `TransferTest#stoppingOwnerProcessesInputDuringTheTransfer`. The earlier test stopped the producer first, and looked only at the phases.
