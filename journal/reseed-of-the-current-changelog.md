# A reseed skipped the disk of the current changelog

**Found by** an independent recovery tester. After a reseed from a disk of an earlier changelog, the newest disk was skipped, and about 350 of 9,000 timers repeated.

**Cause.** The sequence numbers of two changelogs were compared if the disk's was the current one. A changelog that has lost its tail reuses sequence numbers too.

**Fix.** In `StateOrder`, the current changelog follows every other. Within one changelog, the claim offset and the rebuild start must not contradict the sequence number. Otherwise, and for two changelogs in an unknown order, the commands [refuse](reseed-across-topic-ids.md), unless the state digests and the progress are equal.

**Tests.** `ReseedOrderTest#diskOfTheCurrentChangelogWinsInEitherOrder`, `#sequenceNumbersOfTwoHistoriesAreRefused` and `#changelogsWithoutAKnownOrderAreRefused`.

**Open.** The claim offsets distinguish two forks with equal progress (`#forksWithEqualProgressAreRefused`), but not after the loss of the control topic. The lost fork then replaces the current one if its sequence number is higher: `#lostForkDoesNotReplaceTheCurrentOneWithoutTheControlTopic`. That test compares an attribute of the state, and no results.
