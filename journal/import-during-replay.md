# A second snapshot counted replayed payments twice

Found by an independent model tester. 100 of 100 totals were 500 instead of 400.

**Cause.** An imported total is added to the replayed payments, which a newer snapshot already includes.

**Fix.** An import is refused between the start of a replay and the takeover. A backup is refused by an application that
has another one, or that started elsewhere on its input.

**Test.** `TakeoverIT.snapshotOfTotalsTakesOverAfterTheOldSystemStopsBetweenTwoRuns`, `RestoreIT`.

**Cost.** A newer snapshot needs a new application.
