# An untimed source joined an expired row

**Found** from a tester's lead. In a job with an ordered stage, an `UNTIMED` record found a `materialize` row whose time to live had ended before the record's timestamp.

**Cause.** The row's version was selected by the record's write time, but its expiry by stream time, which that record does not advance.

**Fix.** In such a table, the record's valid timestamp also decides the expiry. Other stores follow stream time as before.

**Test.** `StageSourceDepthTest#untimedSourceJoinsNoRowThatHasExpiredAtItsTimestamp`.
