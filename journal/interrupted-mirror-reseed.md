# An interrupted reseed on a mirror could not be repeated

Found by running the crash test of a mirror's recovery with 200 seeds, of which 2 failed. `move-input` demanded a reseed, and `reseed` skipped the disk.

**Cause.** The command had ended between its commit and the note in the halt. The log then no longer continued the disk, or its export had reset the disk.

**Fix.** The halt names the reseed's rebuild start before the commit. A repeated command recognises that commit and adds the note.

**Test.** `ResultAlignmentTest.reseedThatEndsAfterItsCommitIsCompletedWithoutTheDisk`.
