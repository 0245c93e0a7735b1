# A source's timer read a stale declared table

**Found** from a tester's review. Beside an `UNTIMED` or `UNMERGED` source, the handler of that source's timers missed earlier rows of a `declareTable` input.

**Cause.** A handler's factory runs at the highest depth, so its lookups did not move the table to [depth 0](table-depth.md). The barrier of depth 0 also ignored a table until its first call after a start.

**Fix.** The factory's lookups count once the handler's timers or windows have been written at depth 0. The barrier checks the table's depth at each poll.

**Tests.** `StageSourceDepthTest#timerOfASourceJoinsADeclaredTable` and `#timerOfASourceWaitsForTheFirstRowAfterAStart`.

**Cost.** Such a table runs ahead of the stages, as it does if a source's processor reads it.

**Open.** A handler that looks the store up in its call does so after stream time has advanced, so the earlier rows cannot precede that call. `StageWithTimersTest` has the case.
