# A restore did not compare the output of a reset application

Found by an independent model tester. After a reset of the exported application, a restore into a new output with a repeated import exited with 0. It reported 100 accepted payments as duplicates.

**Cause.** Without the control topic, `Predecessors.findOutputTopic` returned the new output, so nothing was compared.

**Fix.** It first looks up the output by its topic ID in the backup. If the old output is deleted too, the command [refuses](restore-without-evidence.md).

**Test.** `RestoreExactnessIT.outputOfAResetApplicationIsCompared`.
