# A restore into a new output failed only after its wrong results

Left open by [an earlier fix](restore-without-group.md) for an independent model tester's report. When `cutover` exited with 1, the new output already had a committed `duplicate` for an accepted payment.

**Cause.** A new output gets the results since the backup, and a task cannot replay them twice, so they were compared after their commit.

**Fix.** After a repeated import or a change of the window, the command refuses before any result if the old output has results since the backup. `--start-from-group` compares first, and continues after the old results. `--accept-provisional-results` writes and then compares them, for an output that has no reader yet.

**Test.** `RestoreLimitsIT#failedComparisonLeavesNoWrongResultInANewOutput`. The `repeatedImport` cases of `RestoreHistoryIT` use the new option.

**Cost.** Such a restore needs one of the options even if its replay is exact.
