# An export stated the partition count of a resized changelog

**Found by** an independent model tester. With `--partitioner any`, the restore accepted 81 of 200 retries.

**Cause.** The rows had the partitions of 4 tasks and `partition_count` 8, so an import into 8 tasks did not route them again.

**Fix.** The export uses the pinned count, at no cost.

**Test.** `RestoreHistoryIT#exportIgnoresPartitionsThatWereAddedToTheChangelog`.
