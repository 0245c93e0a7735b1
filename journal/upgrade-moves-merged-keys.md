# The upgrade moved the keys of a merged stream

**Found by** a model tester, who upgraded an unchanged job from 0.4.0. It counted the `merge` of a source and a `keyBy` stream without common keys, and its producer had librdkafka's default partitioner. 158 of 220 keys counted from 1 again.

**Cause.** The [fix for two hashes in one `merge`](merge-of-two-hashes.md) adds a stage to such a job. The [check of added stages](stage-before-a-store.md) compared recorded semantics, which no agreement of 0.4.0 has.

**Fix.** Without them, the check takes the agreed stores that only added stages use, and the sources that write those stages. The worker is refused before it joins if murmur2 has not placed the keys of such a source. Such a job keeps its state if each stream has its own `process` step with the same store.

**Test.** `KeyMoveUpgradeTest`, which also follows that way on.

**Cost.** Below feature level 5, a version that adds a stage with new keys before such a store is refused too. A version that also removes an input is not checked, because one stage can replace another.
