# An import dropped IDs that only a former window had expired

Found by an independent model tester. After a restart with `--window 30d` instead of 7 days, an import of 30 days of IDs exited with 0. The retries of the 22 IDs that were 8 to 29 days old were accepted.

**Cause.** A set's expiry floor never decreases. `WindowedSet.add` compared a timestamp only with the current window, and returned true for a pair below the floor, which no lookup finds.

**Fix.** `add` returns false below the floor. The import fails if an ID is inside the window, and is neither added nor present.

**Rejected.** A lower floor would revive the entries that only some copies have not merged away yet. Stamping the ID with the floor would keep it beyond its window without the operator's consent.

**Test.** `PaymentsTest.importRefusesAnIdThatOnlyAFormerWindowHasExpired`.

**Cost.** A second lookup for each imported ID that is already present.
