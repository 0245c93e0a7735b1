# A restore on a mirror did not check the old results

Found by an independent model tester, in three forms. If only the input and output were mirrored, or the input had other offsets, `cutover` exited with 0 although a repeated import had turned 50 accepted payments into duplicates, or 60 results before the backup were missing. If only later offsets differed, it failed after the fence with a false cause.

**Cause.** The checks need the exported application's topics, and match results by input offset. They passed if they found no result.

**Fix.** `ExportedInput.requireVerifiableCopy` refuses these mirrors before the handover and the fence, states the risks, and requires the override of each check. Matching results by content was not attempted, so the overrides still permit those wrong results.

**Test.** `RestoreMirrorIT` and `RestoreExactnessIT.copyOfTheInputContinuesAfterTheLastPaymentOfTheBackup`.

**Cost.** Such a mirror needs the overrides even if it is complete. On any other, the command reads the output since the backup once more.
