# A table on a topic that was already an input stayed empty

A model tester replaced `table` by `globalTable`, and 152 of 200 records found no row. From `stream` to `table`, none did. Another followed the manual's "load it into a new store", with the same result.

**Cause.** A task rewound a table only if its input was new.

**Fix.** The [definition](definition-semantics.md) lists each table with its store and distribution. A `materialize` input that moves to a new store is read from its start, and forgets its logical time so that the rows get their own (`StoreFormatTest`). The other changes are refused, and work in two deployments (`VersionChangeTest`).

Rewinding them too was rejected: a rollback during the load would give the former processor its records again.
