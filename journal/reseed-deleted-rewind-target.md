# A reseed deleted the commits that a rewind needed

Found by an independent model tester. The output had lost more than the changelog. After `reseed`, 12 of 12 tasks could only skip results.

**Cause.** A disk that the log continued was not compared with the results, so the earlier commits were deleted.

**Fix.** Every reseed whose state is ahead of the results keeps them until `resume`.

**Test.** `ResultAlignmentTest.reseedFromADiskThatTheLogContinuesKeepsTheCommitsForARewind`.
