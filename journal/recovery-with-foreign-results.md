# Recovery took another application's results for its own

Found by an independent model tester. Two payments applications wrote one output. After lost commits, `reseed` skipped an exact disk, and `resume` repeated 60 results.

**Cause.** A result names no application. `reseed` never compared the last result with the input, and `resume` took a missing record for a match.

**Fix.** `TaskResults.hasForeignLastResult` compares it with the record at its offset, or with the earlier results if that offset is deleted. For a foreign result, `reseed` uses the disk, and `resume` asks for the operator's statement. Such results cannot be left out, because those of payments that the input has lost look the same.

**Test.** `ResultAlignmentTest.resultOfAnotherApplicationCausesNoRewind`.

**Cost.** There is no replay across another application's results.
