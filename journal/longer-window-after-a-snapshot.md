# A failover after a longer window accepted a duplicate

A model tester found this on real brokers. After the last snapshot an expired ID was reused, and then the window grew from 7 to 14 days. The failover printed no loss. A retry of that ID was accepted, and an expired ID counted again.

**Cause.** The snapshot continued under the workers' window from its first record, so the reused ID was still present, and kept its first time. A change of the job's stores or topics caused a snapshot, but a longer window did not, so this held for up to an hour.

**Fix.** A task takes a snapshot when a window is longer than that of its last one. A mirrored result renews an ID that is present. The generator of an application's life showed that this is needed after the rollback of a longer window too (`MirroredContentTest.mirroredResultRenewsAnIdThatIsPresent`). A failover from an earlier snapshot that results have followed prints that expired IDs count again. A restore in place already compares its replay.

Replaying with the former window up to the change would be exact, but only the lost changelog has that position.

**Tests.** `StateContextTest.snapshotFollowsALongerWindow` and `MirroredContentTest.resultsAfterASnapshotWithAShorterWindowAreAPrintedLoss`.
