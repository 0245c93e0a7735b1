# `merge` of a source and a stage gave a key two states

**Found by** a model tester. 149 of 200 keys of a librdkafka producer were counted twice from 1.

**Cause.** Both sides counted as partitioned, but one by the producer's hash and the other by murmur2.

**Fix.** Such a merged stream is not partitioned, so the next stateful step adds a stage. A halt at the first key that contradicts murmur2 would cost nothing, but gives no result.

**Limit.** A topic that the job writes and reads counts as a source, so its merge with another source still needs `repartition` unless that producer uses murmur2.

**Test.** `ChainedStepsTest.mergeOfASourceAndAStageGivesAKeyOneState`.

**Cost.** Such a job gains a stage at the upgrade, also if its producer uses murmur2.
