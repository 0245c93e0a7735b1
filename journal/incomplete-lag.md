# The lag of a halted task omitted records

**Found by** independent model testers.

**Cause.** The lag began at a task's committed positions. For an ordered stage, those say only what is buffered. Partitions that were added to an input belong to no task, so nothing measured them.

**Fix.** The lag begins at the processed offset. `attest status` adds each added partition to one task.

**Tests.** `DelayedTaskTest#lagOfAHaltedTaskIncludesItsBufferedStageRecords`, `ClockAndPartitioningIT#lagIncludesAddedInputPartitions`.

**Cost.** One more metadata request in `attest status`, if a task does not advance.
