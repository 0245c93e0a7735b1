# The partitioning of a topic that the job writes and reads

| Bug | Found by | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 162 of 300 keys had two states after the merge of a source and a `SAME_AS_INPUT` topic behind `keyBy` | A model tester | The DSL took such a topic for one with the producers' hash | The topic has the hashes of the streams that write it, late topics included. Two hashes add a stage | `ChainedStepsTest#topicThatKeepsTheTasksOfAStageGivesAKeyOneStateWithASource` |
| A version with another `Partitioning` of such a topic moved the keys of its reader's store | A review | No definition recorded it | Each store's semantics have the partitioning of its stages, and a change is refused | `VersionChangeTest#storeCannotFollowAnotherPartitioningOfItsTopic` |
| An added stage moved keys without a refusal if only tasks from 16 on had any | A review | The check read 16 tasks, as if each had keys | It reads all | `VersionChangeTest#keysOfAnyTaskShowTheHashOfTheProducers` |

**Cost.** A changed partitioning is refused even if it would move no key. A worker that moves a store across a stage reads the last commit of every task before it joins.

**Open: a needless refusal.** A model tester added `repartition()` between a `SAME_AS_INPUT` topic and its count. The producers used murmur2, so no key moved, and the version ran before this check. The check compares only the declared partitionings, not the hash that the written topic inherits. It stays, because the same change loses state without a report under another hash. No fix was tried (`JobChangeLimitsTest#stageThatMovesNoKeyBehindAWrittenTopicIsAccepted`).

## The stage behind a merge can close a cycle

The same tester upgraded a job of 0.4.0 that joins `merge(staged, source)` with an aggregate of `staged`. The [added stage](upgrade-moves-merged-keys.md) shares a store with its own writer, so `build()` refused the job, in 3 of 1,456 random graphs.

The refusal stays, and now names a way on that keeps the state: `repartition()` the source before the merge (`KeyMoveUpgradeTest#stageBehindAMergeThatWouldCloseACycleHasAWayOn`). Omitting the stage is wrong for producers with another hash. Adding it before the merge automatically was not tried: it closes a cycle too if the aggregate is that of the source.
