# A backup of 0.2.0 counted the payments of a mirror twice

Left open by [an earlier fix](restore-on-a-mirror.md) for an independent model tester's report. `cutover --from-beginning` exited with 0, and a total was 211 instead of 111.

**Cause.** Such a backup has no fingerprint, so a mirror counted as a new input.

**Fix.** Without fingerprints, `ExportedInput` refuses an input with a record that is no later than the backup's stream time. A start after retained records counts as a mirror whose old results cannot be checked.

**Test.** `RestoreLimitsIT#backupOfExportVersion1CountsNoPaymentOfAMirrorTwice`.

**Cost.** With such a backup, the command reads the input in full, and a new input whose timestamps overlap the old one's needs `--accept-different-results`.
