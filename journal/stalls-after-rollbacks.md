# Two stalls after rollbacks

**Found by** an independent tester.

| Symptom | Cause | Fix | Test in `StageRollbackTest` |
| --- | --- | --- | --- |
| No task ran after the rollback of a stage on a `Topic.of` topic | The last worker emptied only managed topics | It empties every stage | `lastWorkerEmptiesATopicThatIsNotManaged` |
| Windows closed 45 s late after a rolled-back input was deleted | Its kept position was published, and Kafka's refusal was retried for 30 s | It is not published | `offsetOfARemovedTopicIsNotPublished` |
