# A corrected opening count blocked a move to a mirror

An independent tester of the recovery commands lowered an opening `payment_count` by an import, and failed over to a complete mirror. `move-input` refused.

**Cause.** `TaskResults.isCountedInState` assumed that a count never decreases.

**Fix.** If the count is lower and the total has an import, the state counts as complete if it has the result's payment ID.

**Test.** `RecreatedInputRecoveryTest#mirrorIsAcceptedAfterAnImportHasLoweredTheCount`.

**Cost.** That case reads the changelog once more, and needs `--results-match` if the ID has expired. For an imported total, this check cannot tell a payment from a reuse of its ID after the window.
