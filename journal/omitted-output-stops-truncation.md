# A partition without an anchor stopped every truncation

**Found by** a model tester on real brokers, before the release. After partitions were added to a shared output or a dead-letter topic, no changelog and no stage was truncated until every task had a new owner. A canary that added an output did not truncate either.

**Cause.** The [scan that keeps the output indexes](truncated-output-indexes.md) waited until every task's checkpoint had passed each partition that the scanning worker knew. An owner's checkpoints have only the partitions and topics that it knew at its acquisition.

**Fix.** The scan does not wait for a partition that an owner's checkpoint omits. In such a partition only, a truncated changelog explains an uncounted result again, as in 0.4.0. A first attempt limited the scan to the pinned partition count, which left the canary.

**Tests.** `ResultAttributionTest#changelogIsTruncatedAfterASharedOutputHasGrown` and `AddedOutputTest#canaryTruncatesItsChangelog`.

**Cost.** Between a task's first result in an added output and its next checkpoint, about a second, lost commits can be missed if the other changelogs are truncated before the task runs again.

Two false halts remained, which are [fixed since](false-halts-of-the-shared-search.md).
