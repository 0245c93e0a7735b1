# The maximum delay did not cover a task's other partitions

**Found by** a model tester. With 2 tasks on 4 partitions, half of the records were late although they arrived within `setMaxDelay`.

**Cause.** A task merged its partitions of one input by passing an empty one at once. Floors applied only to the source as a whole.

**Fix.** A record that would advance the source's time waits until each empty partition has a floor at or above it. Meanwhile the source's time follows the lowest of those floors, so it holds no other task back. An empty partition's own timestamps need no tracking, because none exceeds the source's.

**Test.** `MaxDelayTest.recordWaitsForAnEmptyPartitionOfItsTask`.

**Cost.** Such a record waits for the maximum delay, as it does for an idle partition of another task.
