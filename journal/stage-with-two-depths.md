# A stage with writers of two depths dropped records

**Found by** an independent tester. An `UNTIMED` and a `MERGED` input forwarded to one stage with windows. In a backlog, all records of the `MERGED` one were late.

**Cause.** The records had depths 1 and 2. Depth 1 ran ahead, and closed the windows before their first write at depth 2.

**Fix.** All records of a stage get the depth that follows from the deepest writer that the [lookups of the factories](depth-from-lookups.md) show. Each depth of a task is a separate source of the merge, because the lower one is emitted first. A stage in a cycle, or one that shares a store with a stage of a lower depth, is not raised.

**Tests.** `StageTopologyChangeTest.stageMergesWritersOfDifferentDepths`.

**Cost.** The records of the lower depth wait for a longer barrier. In a job with more than one possible stage depth, each factory runs once more after a start.

**Open.** A deeper writer that looks the stage up per call is not seen. Using its later lookups would give the stage different depths in different tasks and executions. `StageWithTimersTest` has the case.
