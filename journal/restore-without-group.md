# A restore without a group dropped accepted payments

Found by an independent model tester. After a repeated import that had the IDs of payments since the backup, or with a longer window, `cutover --old-system-stopped` exited with 0. Those payments got a second result, `duplicate`, and left the totals.

**Cause.** Both changes precede the replay, which was compared with the old results only if a group was named.

**Fix.** A task whose results since the backup are all in the output replays them without writing, and takes over only if they are equal. After a repeated import or a change of the window, missing results are refused, and a new output is compared once it is written. A replay that follows the old decisions was not built.

**Test.** `RestoreExactnessIT.importOfAnAcceptedIdMustFollowTheReplay`, `differentResultsInAnotherOutputFailTheCutover` and `repeatedImportIsRefusedWithoutTheOldResults`.

**Cost.** The command reads the output since the backup, and waits for the replay.

A new output has [another check](provisional-results-of-a-restore.md).
