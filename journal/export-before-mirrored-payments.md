# An export could count mirrored payments twice

A model tester read this in the code. After a failover, a task's totals can include payments beyond its position, which it then skips. An export states only the position, so its restore would read them again.

**Cause.** Snapshots waited for `SkippedInput`, but the export had its own list of unfinished states.

**Fix.** `attest export` refuses until the task has passed those records.

**Test.** `ExportAfterFailoverTest`, which commits the field itself. A whole simulated failover could not be exported, because the exporter's threads do not follow the simulated clock.
