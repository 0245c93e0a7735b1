# A table's reload gave wrong joins

**Found by** an independent model tester. After `move-input` and `resume`, 20 of 20 backlog records joined a deleted row, and 20 of 20 missed a row that was deleted only later. A deleted row whose next value was dead-lettered also stayed permanently.

**Cause.** The store is as of the input's position, but the reload compared it with the topic's end.

**Fix.** The reload reads only the records below the position. A row without one was either deleted or overwritten, and compaction leaves the same log in both histories, so no reload can give the backlog its right rows. `move-input` therefore needs `--skip-results` if another input has unprocessed offsets.

**Tests.** In `ExpiredTombstoneTest`: `reloadAppliesNoTombstoneAheadOfThePosition`, `reloadDeletesARowThatIsInsertedAgainAheadOfThePosition`, `reloadDeletesARowWhoseNextValueIsDeadLettered`, and the refusal in the two long stops.

**Cost.** An overwritten row is absent until its new value is processed. The refusal also counts transaction markers, and inputs that never read the table. Later records are [checked by the worker](table-catch-up.md).
