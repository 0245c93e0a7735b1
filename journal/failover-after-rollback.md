# A failover was refused after the rollback of an input

**Found by** the [generator of an application's life](life-generator.md).

**How it showed.** The last snapshot had an input that a later deployment rolled back. The failover said "Mirror each topic under its own name", which is no way on. A restore in place prints the loss and continues.

**Cause.** The check for renamed topics took every topic of the snapshot's definition that the workers lack for one.

**Fix.** It leaves out the topics that a deployment has added. The comparison of the definitions accepts their rollback, and prints the loss.

**Test.** `StateContextTest.failoverAcrossARolledBackInputPrintsItsLoss`.
