# A table's depth depended on the lookups so far

**Found by** an independent model tester. After each start, the first record of a task's source joined a stale table. A `declareTable` input ran ahead of its stage if the source had any key-value store.

**Cause.** A table waited with the stages until a call of depth 0 had looked up its store, which is too late for that call. The stores of a declared table were unknown, so any store counted.

**Fix.** A `materialize` input always runs at depth 0, because [each call reads it as of its own time](store-shared-by-depths.md). A declared table waits unless its stores and those of depth 0 intersect. A call whose lookups change that answer is discarded and repeated in the new order. The answer is committed only for [a table that feeds a stage](table-that-feeds-a-stage.md).

**Rejected.** A rule from the definition alone, which does not name a declared table's stores. At depth 1, a source's whole backlog would join no rows. At depth 0 with versions, a table that reads the stage's store would miss its records for good.

**Limit.** After a start, a table's stores are those that its calls have looked up so far. One that only some of its records look up counts from then on.

**Test.** `StageSourceDepthTest`.

**Cost.** A `materialize` input beside an independent source now keeps its replaced rows, and its backlog delays the stages of all tasks. With a declared table, a few calls and factories run twice after each start.
