# Tasks adopted their files late in a region failover

**Found** in [the benchmark of a region failover](region-failover.md#time) with 5.5 GB on one core: four tasks adopted their prefetched files within 0.4 s, seven after 7 s and two after 15 s.

**Cause,** from reading the code. The verification of received files is a background job of low priority, meant for new standbys. No such job starts while any task of the worker is recovering, which lasts up to 10 s, or while an owner loads its filters. So each group of adoptions deferred the next, although their input was waiting too. An owner's transfer from a peer had the same fault.

**Fix.** Files that an owner awaits are verified with the priority of an owner's other verifications. The checks are unchanged.

**Test.** `CheckpointTransferTest#recoveringTaskDefersTheVerificationOnlyUntilAnOwnerAwaitsIt`. The benchmark was not repeated, so whether the failover now meets its 30 s is unknown.
