# Incomplete backups were exported and restored

Found by an independent model tester. Without one file, 48 of 200 totals restarted at 0. A recreated changelog, or one
without its tail, exported with exit code 0. At level 1 a backup lacked the topic ID.

**Cause.** A backup did not list its files, and the export read neither the control topic nor the group.

**Fix.** `positions.csv` has the checksums, so shards still join by concatenation. Several machines can import one
backup, so the tasks keep receipts, which the cut-over requires. `ExportSource` checks the identity records, halts and
group offsets.

**Test.** `RestoreIT.incompleteBackupIsRefusedUntilItsLastFileIsImported`, `ExportSourceIT`.

**Cost.** A restore reads each file once more. Edited backup files are refused.

`attest get` also answered from such a changelog. It now fails for a halted task whose group offsets are ahead.
