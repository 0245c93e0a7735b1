# An import succeeded without some rows

Found by an independent model tester. A total that overflowed, or a batch that an operator skipped, still gave
"committed all rows".

**Cause.** The command saw only positions.

**Fix.** A task records refusals in its `ImportLedger`, and writes that at each marker, where the command reads it from
the changelog. A halt would have stopped payments for one bad row.

**Test.** `RestoreIT.totalThatOverflowsFailsTheImportUntilItIsCorrected` and `skippedBatchFailsTheImport`.

**Cost.** A few seconds per import, and Read on the changelog and the control topic.
