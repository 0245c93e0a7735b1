# The rollback of an unused stage waits for "unread records"

**Found by** an independent model tester. After the drain of a rollback had timed out, no task ran, because of unread records in a stage that never had a record.

**Cause.** The first transaction of an acquired task writes a marker to each output, which advances the position in an unused stage. While any stage of a depth has buffered records, `StageLevel` raises the processed offsets of all stages only at the end of a cycle. `UnreadInputSearch` treats a processed offset below the position as a buffered record.

**Open.** No result is lost or wrong. Both ways on in the error message apply, and the deletion of the unused topic loses nothing.

**Considered, not implemented.** Raising the offset of each stage with an empty buffer also changes what every barrier waits for. Reading the topic from the processed offset would miss buffered records that retention has deleted, and the rollback would then lose them.

**Tests.** `UnusedStageRollbackTest`.

**Later.** [Logical time](stage-migration.md#removing-a-stage) has replaced this mechanism, and closed its open cases.
