# A reseed skipped the disk of the current changelog

**Found by** an independent recovery tester. After a reseed from a disk of an earlier changelog, the newest disk was skipped, and about 350 of 9,000 timers repeated.

**Cause.** The sequence numbers of two changelogs were compared if the disk's was the current one. A changelog that has lost its tail reuses sequence numbers too.

**Fix.** In `StateOrder`, the current changelog follows every other. Within one changelog, the claim offset and the rebuild start must not contradict the sequence number. Otherwise, and for two changelogs in an unknown order, the commands [refuse](reseed-across-topic-ids.md), unless the state digests and the progress are equal.

**Tests.** `ReseedOrderTest#diskOfTheCurrentChangelogWinsInEitherOrder`, `#sequenceNumbersOfTwoHistoriesAreRefused` and `#changelogsWithoutAKnownOrderAreRefused`.

## Forks with equal progress

Only the claim offsets distinguish them, and those of a lost control topic were ignored, so the lost fork replaced the current one if its sequence number was higher.

**Fix.** With equal progress, the commands also refuse if former claim offsets contradict the sequence numbers, or if only one of them is beyond the control topic's end. The operator then selects the disk, also for two states of one history.

**Tests.** `#lostForkDoesNotReplaceTheCurrentOneWithoutTheControlTopic` and `#forksWithClaimsOfTwoControlTopicsAreRefused`. They compare an attribute of the state, and no results.

## Reused claim offsets

If the new control topic grew beyond both claims, the two headers equalled those of one history after a failover, and the lost fork won.

**Fix.** From feature level 4 on, each commit has a timeline with its ancestors, which orders two states or shows that they are unrelated. Without one, states with equal progress have an order only if one session wrote both under one claim. That replaces the rule above.

**Tests.** `#lostForkDoesNotReplaceTheCurrentOneAfterItsClaimOffsetIsReused` and `#lostForkWithoutATimelineDoesNotReplaceTheCurrentOne`.
