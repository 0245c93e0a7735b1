# Thousands of tasks returned 32 at a time

Found by a model tester: three of four workers with 2,048 tasks were killed and restarted. Balancing took over two minutes, and the survivor was declared dead meanwhile.

**Cause.** At most 32 optional handovers were in flight in a small cluster. Each waits for a commit of its donor, which took 1 to 3 s on the survivor.

**Fix.** The limit is at least half of a worker's share of the tasks. Each receiver's own limits are unchanged.

| 5,000 events/s; one run each, not checked | Tasks on the survivor about 45, 65 and 90 s after the restart | Longest wait meanwhile |
| --- | --- | --- |
| Before | 1,944; 1,718; it was declared dead after 82 s | 6.0 s until then |
| After | 1,246; 824; 569 | 8.5 s |

The receivers shared two cores, and the larger batches made them wait longer.

**The verdict** followed a mixed collection of 535 ms in the default heap of 1,200 MB, when the worker's failure timeout had grown to 450 ms. That is how the timeout is meant to work, and it is unchanged. A timeout that grows with a worker's tasks would avoid it, and would delay real failovers.

**Test.** `PlannerTest#returnsThousandsOfTasksToFewWorkersInFewBatches`.
