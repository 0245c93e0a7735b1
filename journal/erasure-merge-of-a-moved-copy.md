# A copy that moved away just after an erasure kept the entries

A model tester stopped the worker of a standby with 2 million entries just after an erasure, and started it again when another worker had the standby. The erased entries were still in its files 130 s later. With small copies, two attempts showed nothing.

**Cause.** The copy had the tombstone, so it was not deleted early. An unplaced copy is closed after 5 s, which cancelled the merge that removes the entries.

**Fix.** From 30 s on, an unplaced copy of a task with tombstones stays open until that merge has ended, if another worker holds the task. Deleting it was rejected: the manifest does not say whether a merge has ended, so one old erasure would have deleted nearly every unplaced copy.

**Cost.** Such a copy is merged once if it has several runs, as a placed copy is at each opening.

**Test.** `ErasureTest.totalLeavesACopyThatHasMovedAwayBeforeItsMerge`. Its first version passed without the fix, because a simulated merge ends within the 5 s. It now delays the background jobs.
