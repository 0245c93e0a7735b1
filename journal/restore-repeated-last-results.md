# A restore repeated the results after the group's offsets

Found by independent model testers. Up to 550 payments were accepted twice, and `cutover` exited with 0.

**Cause.** The command silently kept the group's offsets if another task had already taken over, if the output had the broker's timestamps, if the last result was a rejection, if a former input had a result with a higher offset, or if an import had set the backup's stream time.

**Fix.** `ResultScan` reads the output backwards, for each task that has not taken over. The tasks replay up to their last results, and their digests must equal those of the results. That also covers the results after the group's offsets, which were never compared.

**Test.** `RestoreGuardIT`: `repeatedTakeoverRepeatsNoResultAfterTheGroupOffset`, `lastResultIsFoundAlthoughItDiffersFromItsPayment`, `replayOfASkippedPaymentIsRefused`.

**Cost.** Results pause for one more replay step. A difference names its task, not its merchant. Results that retention has deleted count as a difference.
