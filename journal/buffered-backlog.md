# `move-input` missed a backlog in a stage's buffer

**Found by** an independent model tester. The command accepted a table's gap without `--skip-results`, and buffered records then joined no rows.

**Cause.** It compared each input's end with the task's position, which for an ordered stage only says what is buffered.

**Fix.** It compares the end with the processed offset. Records that other tasks have yet to send are left to [the task's own check](table-catch-up.md), which halts only if such a record is due before the table is complete.

**Test.** `ExpiredTombstoneTest.bufferedStageRecordCountsAsABacklog`.
