# A stalled release had no reported cause

**Found by** the simulation's `NoStallIsSilent`, with seed 300004229 on commit 01dd4dc4: a task with input stayed `SUSPENDED` for 10 s without a stall.

**Cause.** A worker reported a stall only if its own view of the control topic named it as owner. It had read the placement that moved the task away, but not the one that moved it back.

**Fix.** A copy that cannot release its claim reports that, whatever placement it has read. The seed passes on that commit with this change alone.

**Cost.** A former owner whose release takes longer than the progress timeout fails `/ready`.

**Test.** `StallReportTest#unconfirmedReleaseIsReportedByAWorkerThatCannotReadLaterPlacements`.
