# A table's rows of equal timestamp were visible too early

**Found by** an independent model tester: an idle `UNTIMED` input changed a join of two `MERGED` inputs. A timer saw the row of its due time, and a record saw the equal-timestamp row of a table that was added after it.

**Cause.** Above depth 0, `VersionedTable` always included the rows of the call's own time.

**Fix.** A call that a merge would put before those rows reads the table 1 ms earlier. That is a handler to which stream time has advanced, a `MERGED` source that was added before the table, and a timer that such a source schedules for a past time. A commit can precede a due handler, so the attribute `table-tie` keeps this order across a restart. A stage's record still follows the rows of its time.

**Tests.** `VersionedTableTieTest`, and `StageOrderEdgeCaseTest` for the open case.

**Open.** A source that was added between two inputs of one table sees the rows of both. A row has one version per timestamp, so a fix needs the input in the stored key.
