# `cutover --from-beginning` skipped deleted payments

**Found by** an independent model tester. 100 acknowledged payments had no result and were in no total.

**Cause.** The command took the log start offsets as its positions, so its range check could not fail.

**Fix.** The beginning is offset 0. Other offsets must be named in a file.

**Test.** `RestoreHistoryIT#startFromTheBeginningIsRefusedAfterRetention`.

**Cost.** A topic that was purged before its use needs that file.
