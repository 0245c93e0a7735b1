# A rollback kept the time of a removed operator

A model tester rolled back a second stream while the first had an hour of backlog. About 10,000 of 12,000 records were late.

**Cause.** With ordered stages, the committed stream time is the highest of any operator. A version without them continued from it.

**Fix.** That version starts at the highest time of the inputs and stores that it still has, leaving out untimed ones. `OrderChangeTest` shows it.

The test's first form failed with the fix too: without a maximum delay, the idle first input had rightly followed the second one's time before the rollback.
