# Unchanged windows began to combine at the upgrade

**Found by** a model tester: the rolling upgrade from 0.4.0 of an unchanged job counted 6,980 of 7,030 records, and its rollback lost whole windows. Without another reader of the `keyBy` stage, the job was refused.

**Cause.** This release adds a stage behind the merge of two hashes. Every stage made its stream a single operator, which lets later windows combine. In 0.4.0 the merge had prevented that.

**Fix.** The builder also tracks whether 0.4.0 took a stream for partitioned. A stage on such a stream does not permit combining. Asking for the feature level was no option, because a job's layout must not change with it.

**Test.** `RewiredStepsTest.stageBehindAMergeOfTwoHashesMakesNoWindowsCombine`.

**Cost.** These windows do not combine in a new job either. An explicit `repartition` lets them.
