# A restore selected another environment's snapshots

Found by a model tester. With a shared store, a failover adopted an idle staging environment's empty state and halted that environment. A restore in place refused its own snapshots.

**Cause.** Unrelated changelogs were ordered by time, and a lost environment's snapshots are always the older ones.

**Fix.** A restore uses one [lineage](snapshot-lineage.md), or refuses until `--changelog` names it. A waiting worker reports such a store as a snapshot failure.

**Test.** `SnapshotLineageTest.failoverBetweenUnrelatedChangelogsNeedsAChoice` and `restoreInPlaceIgnoresAnotherEnvironment`.
