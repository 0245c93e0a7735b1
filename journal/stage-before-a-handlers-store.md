# A stage moved the keys of a store behind windows

**Found by** a model tester, who added `repartition` between windows and a `count` of their results. The producer had librdkafka's default partitioner. The worker was accepted, and 154 of 200 keys counted from 1 again.

**Cause.** The [definition](definition-semantics.md) recorded only the stores that an input uses itself. That of the count was used by the windows' handler, so it had no source.

**Fix.** An input also counts as a user of what the handlers of its timers and windows use.

**Test.** `VersionChangeTest.storeOfAHandlerCannotCrossAStageIfTheProducersUseAnotherHash`.

**Open.** An input with `withAnyPartitionCount` records no hash, so a version that reads it directly and drops its stage is not checked (`JobChangeLimitsTest`). Recording one would hash every key of an input whose partitions usually say nothing about the tasks.
