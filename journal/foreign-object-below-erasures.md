# A directory marker blocked a restore

Found by a model tester. `restore` called `erasures/` itself a damaged tombstone, and advised its deletion. `snapshot verify` had passed.

**Cause.** Every key below that prefix was decoded, also a directory store's `.tmp` file. `verify` read none.

**Fix.** Only names of the form `<ID>-<partition>` are tombstones, and `verify` reads them.

**Test.** `SnapshotLineageTest.onlyTombstonesAreReadBelowErasures`.
