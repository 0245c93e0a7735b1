# Removing the stage of an unkeyed input moved its keys

**Found by** a review of the [check of moved stores](stage-before-a-store.md). A version omitted `withAnyPartitionCount` and dropped the input's stage. Its producer used CRC32, so most keys went to another task than their state.

**Cause.** The check reads which hashes agree with an input's keys from the last commits. Only the gate for added partitions recorded that, and an input with any partition count has none.

**Fix.** Such an input now records whether its keys are in other tasks than murmur2 selects (`OtherHashEvidence`), and the same check refuses the worker. The evidence ends after 64 distinct keys in a row agree, because the usual reason for this change is a topic that now has a suitable partition count.

Refusing whenever the evidence is absent needs no work for each record. It was not built, because it would also refuse the rollback of a version that has just added the stage.

**Tests.** `JobChangeLimitsTest#removedStageOfAnInputWithAnyPartitionCountThatMovesKeysIsRefused` and `#stageOfAnInputWithAnyPartitionCountCanBeRemovedOnceItsProducersUseMurmur2`.

**Cost.** One copy and one hash of the key for each record of such an input, as for any other input. It was not timed.

**Limit.** 0.4.0 records no such evidence, so this release must first process some of the input.
