# A failover took another application's results into its state

Found by a model tester. Two payments applications wrote one output. After an exact plan, 20 new payments counted as duplicates, and 20 totals were 501 instead of 2.

**Cause.** Every mirrored result without a record was taken for the task's own, whose payment the mirror lacks. A result does not name its application, and a mirror keeps no producer ID.

**Fix.** A task's own results continue its input offsets. If results without a record jump by more than 16 offsets or go back, and the 1,000 before the snapshot are out of order too, the plan prints a loss. So does a jump by more than 10,000 alone. The accepted plan imports no result, so the state is exact for the mirrored input. A jump alone is no proof, since an aborted transaction leaves one.

**Test.** `MirroredContentTest.resultOfAnotherApplicationDoesNotReachTheState`.

**Remainder.** Neither a failover nor a restore in place is exact beside another writer (`restoreInPlaceBesideAnotherApplicationIsExact` is a known bug). A writer that none of those 1,000 results shows is missed if all its results follow the task's last one, at slightly higher offsets.

[An attempt](../experiments/erasure-and-restore-attempts/README.md) left out each result beyond the state's position that no record of the retained input explains. The restore in place became exact. But the results of payments that the input had lost were left out too: three tests of `StateCoverageTest` then got no printed loss, and one of `ResultAlignmentTest` no refusal.

No check can exclude the missed writer. In history A, the task accepts a payment of a new merchant at its next offset, and the mirror copies the result but not the payment. In history B, another application writes its first result there, for the same offset of its own input. The second cluster and the snapshots have the same bytes in both. A needs the result in the state, and B does not. Only a result that names its application would separate them, which changes what every reader gets.
