# An added global table made a backlog late

**Found by** a model tester. A version added one global table that two streams join. One had a backlog, and its unchanged windows refused 2,247 of 6,000 records.

**Cause.** The table's store joins both operators. Its stage is an added caller, which started at the highest time of the others. Its oldest row ran first, at that time, and so raised the time of all callers.

**Fix.** An added caller starts at the lowest time of its operator's former callers. Those differ only if the version joins operators. Each store keeps its own time, so none decreases.

**Test.** `AddedStepsTest#globalTableThatJoinsTwoOperatorsMakesNoBacklogLate`.

**Cost.** None.
