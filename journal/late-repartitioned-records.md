# An outage made repartitioned records late

**Found by** an independent model tester. After an outage of 45 s, half of 2,000 records that had arrived on time missed their windows. With `advanceTimeWhenIdle`, one task lost 149 of 400 to a restart.

**Cause.** The first source task to write its backlog advanced the receiver's stream time. Idle time looked only at the task's own partitions, while records were still on their way to the stage.

**Fix.** An `InputBarrier` takes the ends of all source partitions, waits until the consumer group shows that they are committed, repeats that for each further stage, and then waits for the task's own ends. Idle time passes one first. With windows, no timers and only `UNTIMED` sources, the committed stream time also advances only after a barrier. Processors still see the largest timestamp, the attribute `pending-time`, so entries expire as before.

**Rejected.** Keeping the sources within one grace period of each other limits a replay to one grace period per round trip. Deferring timers too lets a record cancel a timer that was due before it. Timers need the stage's records in timestamp order, which takes a buffer that attest lacks; `StageWithTimersTest` shows that known issue.

**Test.** `StageTimeTest`.

**Cost.** Such windows close up to about a second later per stage, stay open for a whole backlog, and wait for a halted task. The worker requests the offsets of all partitions a few times per second.
