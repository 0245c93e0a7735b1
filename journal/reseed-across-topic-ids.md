# A reseed compared offsets of two deleted topics

**Found by** an independent recovery tester. After two recreations of the import topic, a disk at offset 14 of the first topic replaced one at offset 7 of the second, and 100 of 100 imported IDs were accepted again.

**Cause.** A former position does not keep its topic ID. A review found two more such comparisons. A state that `move-input` had moved to the current topic excluded every newer disk, and so did the consumer group's offset in that topic.

**Fix.** The halt's note has the topic IDs of the log's state, and a repin keeps it. `StateOrder` compares offsets only within one topic ID and history, and otherwise orders the commits. If the evidence is missing or conflicts, `reseed` notes that. It then exits with 1, as `set-aside` and `resume` do, until `reseed --repeat-results` selects a disk.

**Tests.** `LostImportRecoveryTest#diskOfTheLaterDeletedTopicWinsInEitherOrder`, `#newerDiskReplacesAStateThatWasMovedToTheRecreatedTopic` and `#groupOffsetOfTheRecreatedTopicDoesNotExcludeADisk`.

**Cost.** The operator must select a disk in those cases. Commits of feature level 1 have no topic IDs, so this is one of them there.
