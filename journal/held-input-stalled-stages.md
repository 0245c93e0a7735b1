# A held input stalled all stages

**Found by** an independent tester. No stage gave a result before the handover.

**Cause.** The barrier waited for records that were still another system's.

**Fix.** It omits a held input until a task has begun the handover, which its own position, a published position or a stage record's header shows. Omitting each held partition was rejected: the first task's backlog would make the others' records late.

**Test.** `StageOrderLimitsTest`.

**Cost.** Stages still wait while a handover is partial. Other inputs can advance time past records that are held.
