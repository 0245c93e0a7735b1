# A restore repeated results in an output of two applications

Found by an independent model tester. `cutover` reported that the output had no results, and `--accept-different-results` then repeated 160.

**Cause.** `ResultScan` compared only a task's last result with the input, and discarded all of them if that one was foreign.

**Fix.** If a task's results are out of order, or the first or last one has no payment, a second scan matches each with the input. If only higher offsets follow the last match, the input can have lost those payments, so the command asks for acceptance. It continues after the last match in both cases.

**Test.** `ForeignResultsRestoreIT`.

**Cost.** The second scan also reads the input since the backup.
