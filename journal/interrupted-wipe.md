# An interrupted wipe left its files for good

**Found by** an independent model tester of [background wipes](wipe-blocks-running-tasks.md). After a kill, four copies stayed on a nearly full disk.

**Cause.** A wipe deletes the manifest first, and a starting worker opened only directories with a manifest or a transfer.

**Fix.** It also opens each directory with a data file, which deletes the files that no manifest names.

**Test.** `InterruptedWipeTest`.

**Cost.** One more listing of each task directory at a start.
