# A rewind on a mirror discarded an import

Found by an independent model tester with MirrorMaker 2. All 90 imported totals were lost, and every step exited with 0.

**Cause.** The rewind took every change of a former import position for an operator's move, also the one that a reseed made.

**Fix.** It sums what the task has read since the target, and moves the import position back by that distance. It refuses if the import topic lacks those records or has not been moved yet.

**Test.** `ResultAlignmentTest.rewindOnAMirrorReadsALaterImportAgain`.
