# A replaced row outlasted its erasure

**Found by** a model tester. One version joined a table, and the next added `addErasure` for it. A subject's former value was still on disk 150 s after its erasure.

**Cause.** An erasable table keeps no [history](row-of-a-timestamp.md), but nothing deleted what the former version had kept. A task without any history did not even open that store, so the removal of a join left its rows too.

**Fix.** Each commit lists the tables that have a history. A task that starts without one of them deletes its entries at once, whatever the stream time is.

**Test.** `TableJoinTimeTest#historyOfATableThatBecomesErasableIsDeleted`.

**Cost.** One attribute, and one pass over the history after such a change.
