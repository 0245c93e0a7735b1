# `attest status` listed tasks that do not exist

**Found by** an independent tester, after partitions were added to the changelog.

**Cause.** It listed one task for each current partition.

**Fix.** It lists no more than the pinned partition count.

**Test.** `CommandResilienceIT#statusIgnoresPartitionsThatWereAddedToTheChangelog`.
