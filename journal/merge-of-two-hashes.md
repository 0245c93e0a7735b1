# `merge` of a source and a stage gave a key two states

**Found by** a model tester. 149 of 200 keys of a librdkafka producer were counted twice from 1.

**Cause.** Both sides counted as partitioned, but one by the producer's hash and the other by murmur2.

**Fix.** Such a merged stream is not partitioned, so the next stateful step adds a stage. A halt at the first key that contradicts murmur2 would cost nothing, but gives no result.

**A topic that the job writes and reads** at first counted as a source, which left the same bug. Its merge with a source now gets the stage too. If the job declares that topic's `to` only after the merge, the later steps are already built without a stage, so `build` refuses the job and names both remedies. Adding a stage afterwards would change the names and traits of those steps, and was not built.

**Tests.** `ChainedStepsTest.mergeOfASourceAndAStageGivesAKeyOneState`, and `SourcePartitionsTest.mergeOfASourceAndAWrittenTopicGivesAKeyOneState` and `mergeWithATopicThatALaterStepWritesIsRefused`.

**Cost.** Such a job gains a stage at the upgrade, also if its producer uses murmur2.
