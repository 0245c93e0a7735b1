# A repeated import counted twice after a failover

Found by a model tester. An import corrected an opening balance from 1,000 to 5,000, and was lost with its region. A later result was mirrored. After the repeated import, the total was 9,007 instead of 5,007.

**Cause.** The task took the result's total, which included the import, and kept the former opening balance. It compared only the payment counts.

| Option | Outcome |
| --- | --- |
| A result carries the amount or the opening balance | Changes the output's contract, and costs a lookup for each payment |
| Print a loss for every failover with such results | No failover with a lagging input would be exact, and the operator could do nothing about it |
| Write an intent to the store before each import | The importer has no store, and a lagging replica loses the intent too |
| **Check the amount where the payment is mirrored, and else mark the total** | Chosen |

**Fix.** With the amount, the task records the difference as a change of the opening balance, so the repeated import changes nothing. Without it, two histories look alike: a payment of 2 after the import, and one of 4,002 before it. The import then refuses the row until its field `in_total` decides. A row with another payment count cannot be hidden in the results, and passes.

A lost import with another count halted the task, and the import then timed out. One `recover skip` now makes the task take its totals from the results, with the same bookkeeping.

The amount and the statement are properties in the batch, and a mark is a key with a lower-case currency letter. Release 0.4.0 ignores both, so the fix needs no new feature level.

**Test.** `MirroredTotalsTest`, and `MirroredContentTest.repeatedImportCountsOnceIfThePaymentsAreMirrored` and `oneSkipPassesTheResultsThatFollowALostImport`.

**Cost.** The command reads the skipped input once more. A marked total needs `in_total` at its next correction, even if no import was lost. An export has no marks.
