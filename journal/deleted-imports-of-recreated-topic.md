# A recovery skipped the deleted records of a recreated import topic

**Found by** an independent recovery tester. The import topic was recreated, 100 IDs were imported, and their records were deleted. After the loss of the changelog, `reseed` accepted a disk from before the recreation, and all 100 IDs were accepted again.

**Cause.** An [earlier fix](reseed-across-topic-ids.md) ignored the consumer group's offset for every former position, even if the task could not read the records before that offset again.

**Fix.** `reseed` skips such a disk if the group has an offset in the current topic and that topic's first records are deleted, or if that offset exceeds both the disk's offset and the topic's end. `resume` and `move-input` refuse to skip those deleted imports for a state that is already in the changelog.

**Tests.** `LostImportRecoveryTest#groupOffsetAfterDeletedImportsExcludesADiskOfTheFormerTopic`, `#groupOffsetAfterALostTailExcludesADiskOfTheFormerTopic` and `#resumeSkipsDeletedImportsOfTheRecreatedTopicOnlyWithRepeatResults`. `#groupOffsetOfTheRecreatedTopicDoesNotExcludeADisk` now writes the two records that its group offset names.

**Cost.** Without a newer disk, the operator must pass `--repeat-results` and import the rows again.

## `set-aside` moved the only disk with imports of the former topic

`LostImports` considered only positions in the current import topic. If `reseed` had skipped that disk, a total was then 1 instead of 1,001.

**Fix.** `set-aside` keeps a disk that has read a deleted import topic further than the log's state, or that can be newer than a state which has not left such a topic. `resume` then refuses too. The import topic of another cluster counts as mirrored.

**Tests.** `#skippedDiskWithTheImportsOfADeletedTopicIsKept` and the two tests after it.
