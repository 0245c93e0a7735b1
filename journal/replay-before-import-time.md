# A replay ran before the import that had advanced stream time

Found by an independent model tester. Lost commits held an import and later payments with older timestamps. After `recover resume`, their IDs expired early, and 100 of 100 retries inside the window were accepted.

**Cause.** An import preceded the replay only if it explained a duplicate. Results do not show an ID's time, so the comparison passed.

**Fix, in part.** If no replayed result is a duplicate, rows that advance stream time precede the replay, up to the first batch with an ID that the replay accepts.

**Open.** Both orders can leave the same input, import and output records, so no choice is exact for both. With a replayed duplicate, an early import could expire its ID and count it twice (`importThatAdvancesStreamTimeExpiresNoReplayedId`), so the import still follows. Not yet tried: putting it first whenever the window shows that no such ID expires.

**Test.** `ReplayComparisonTest.replayedIdKeepsTheTimeOfAnEarlierImport`, and `replayWithADuplicateKeepsTheTimeOfAnEarlierImport` for the open part.

**Cost.** If the payments came first, their IDs now stay in the window for longer, by the import's advance of stream time.
