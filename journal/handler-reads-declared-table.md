# A source's timer read a stale declared table

**Found** from a tester's review. Beside an `UNTIMED` or `UNMERGED` source, the handler of that source's timers missed earlier rows of a `declareTable` input.

**Cause.** A handler's factory runs at the highest depth, so its lookups did not move the table to [depth 0](table-depth.md). The barrier of depth 0 also ignored a table until its first call after a start.

**Fix.** The factory's lookups count once the handler's timers or windows have been written at depth 0. The barrier checks the table's depth at each poll. If the first handler call of a due time moves the table by a lookup, the call is discarded and stream time is set back, before any commit has that time.

**Tests.** `StageSourceDepthTest#timerOfASourceJoinsADeclaredTable` and `#timerOfASourceWaitsForTheFirstRowAfterAStart`, and `StageBacklogTest#firstHandlerCallAfterEachStartReadsTheDeclaredTableOfItsTime`.

**Cost.** Such a table runs ahead of the stages, as it does if a source's processor reads it.

**Open.** If a call without that lookup has already run at the same due time, the earlier rows cannot precede the lookup. Setting stream time back could then reopen a closed window. `StageWithTimersTest` has the case.
