# Results of a former input blocked a recovery

An independent model tester recreated an input, and deleted the changelog before the next payment. `resume` refused a complete state. No release had this bug.

**Cause.** It compared the offsets in the former topic's results with a position in the new one.

**Fix.** The move to a recreated input records the output's end in the attribute `results-start`.

After a recreated output, the same steps still need `--skip-results`. Accepting the disk was tried and undone: an empty output can also have lost its results.

**Test.** `ResultAlignmentTest.resultsOfAFormerInputDoNotBlockALaterReseed`.
