# A stage sorted the records of one task

**Found by** an independent tester. Two inputs emitted with decreasing timestamps, and a stale value was last.

**Cause.** The buffer kept the order of each input, not of each task.

**Fix.** A record's merge time is at least that of its task's last buffered record. That alone would make a lagging input's records late, so a task also interleaves its sources by timestamp.

**Test.** `StageOrderLimitsTest`. Its first case assumed an order of the two inputs, and now numbers the emissions.

**Cost.** With several sources, each fetch waits for the ends of the idle ones, and for their open transactions. Records that a `PRIORITY` input overtakes count as no earlier than its own.
