# An outdated replica of the store lost an import without a plan

Found by a model tester. After the failover, 100 of 100 retries of imported IDs were accepted. The replica had a snapshot's manifest without its files. Or a failback read the first region's own snapshots, from before the failover.

**Cause.** The plan compared the import position with that of the newest complete snapshot only, and never asked whose snapshots they were.

**Fix.** It compares with the last commit of any readable manifest, confirmed or not. It prints missing imports if a later confirmation has no manifest, if the newest changelog was on this cluster, or if a third cluster has taken it over.

**Test.** `SnapshotLineageTest.importOfAnIncompleteSnapshotIsAPrintedLoss` and `failbackFromTheSnapshotsOfThisClusterIsAPrintedLoss`.

**Remainder.** A replica without the manifest and the confirmation looks like a store in which that snapshot was never taken. Files alone are no evidence, because some task is uploading at any time.
