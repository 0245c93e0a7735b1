# Chained windows missed an idle task's values

**Found by** an independent tester. The windows of a task without new keys closed after the windows that they feed.

**Cause.** The barrier compared only offsets, and each task had its own time.

**Fix.** Tasks publish their latest time and their first handlers' times with their group offsets. A depth waits until no task has a lower handler up to its time, and such a task adopts that time.

**Test.** `StageOrderLimitsTest`.

**Cost.** A worker with such handlers reads the group once a second. Which handlers write to a stage is unknown in advance, so in all jobs where one could, a timestamp that is far ahead advances every task.
