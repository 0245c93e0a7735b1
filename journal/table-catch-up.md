# Calls read a reloaded table before it had all its rows

**Found** by a review of [the reload](table-reload-position.md). A record that arrived after `move-input`, a timer and a query each missed a row that had existed at all times.

**Cause.** The reload deletes an overwritten row, and only its later record restores it. Nothing but the command's check of the backlog kept calls out of that interval.

**Fix.** The reload commits the last stable offset that it has seen, and a further gap below that offset raises it. Until the table has reached it, queries fail, an input that is independent of the table waits, and any other call halts the task, unless `move-input` had `--skip-results`. A stage reads [older versions](store-shared-by-depths.md), so its time must also have reached that of those records. Processing the table first was rejected, because a merged record would then see later rows.

**Tests.** In `ExpiredTombstoneTest`: `recordThatArrivesBeforeResumeJoinsNoPartialTable`, `unmergedRecordWaitsForTheCatchUp`, `timerDuringTheCatchUpReadsNoPartialTable`, `stageRecordOfAnotherTaskJoinsNoPartialVersion` and `queryDuringTheCatchUpIsRefused`.

**Cost.** A call halts the task even if it never reads the table. With live producers on both a table and a merged input, the repair usually needs `--skip-results`.
