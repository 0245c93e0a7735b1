# A backup could not be restored on a mirror

Found by an independent model tester. `cutover --positions` refused the mirror's topic ID without a remedy, and `--from-beginning` counted payments twice.

**Cause.** Only the topic ID related a backup to an input.

**Fix.** `ExportedInput` locates each position in a copy by its `input_fingerprint`, and refuses any other start in a topic that has that record. A backup without fingerprints still needs offsets from the operator.

**Test.** `RestoreExactnessIT.copyOfTheInputContinuesAfterTheLastPaymentOfTheBackup`.

**Cost.** The command reads a new input, or a copy with other offsets, in full. A retry of a backup's last payment with the same timestamp resembles a copy, and needs `--accept-different-results`.

A backup of 0.2.0 has [another check](mirror-without-fingerprint.md).
