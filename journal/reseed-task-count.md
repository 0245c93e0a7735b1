# A reseed accepted another task count

**Found by** a model tester on real brokers.

**How it showed.** After an input had grown, the internal topics were created again without `task.count`. The states of 2 tasks went into a changelog of 4. The workers crashed, or 12 of 20 totals were wrong. The restore of an export stopped with a false reason in the same case.

**Cause.** Only a snapshot stated its task count.

**Fix.** Each commit states it in an attribute, which release 0.4.0 carries along unread. For an older commit, the names of the added partitions must fit. A reseed, a repin and the import of an export into its own input refuse another count, and name `task.count`.

**Tests.** `StateContextTest.stateOfAnotherTaskCountIsRefused`, and `MigrationSimulationTest.backupOfAGrownInputNeedsItsTaskCount`.
