# A replay ran before the import that had advanced stream time

Found by an independent model tester. Lost commits held an import and later payments with older timestamps. After `recover resume`, their IDs expired early, and 100 of 100 retries inside the window were accepted.

**Cause.** An import preceded the replay only if it explained a duplicate. Results do not show an ID's time, so the comparison passed.

**First fix, in part.** Rows that advance stream time preceded the replay, unless it had a duplicate, whose ID they could expire, or accepted one of their IDs. Otherwise IDs still expired early, and if the payments had come first, late.

**Fix.** Both orders can leave the same input, import and output records, so no replay is exact for both. `resume` refuses if an unread import record has a later second than both the state's stream time and an accepted payment of the replay. With `--late-expiry`, the replay stamps its IDs with at least the import's latest time, which bounds their time in every order. This does not advance stream time, so it expires no ID that the replay needs.

Applying the import first is not enough, for a second reason: an imported ID is skipped while an older entry of it is present, and that entry can expire during the replay. Before a replay, such an ID is therefore added as it would be at the replay's end.

**Test.** `LostImportOrderIT`, and the tests of `ReplayComparisonTest` that call `assertExpiry`.

**Cost.** That recovery needs an operator's statement, also if the import began only after the loss. IDs can then stay in the window for longer, by the reported time. The attribute `replay-check` has two more fields.
