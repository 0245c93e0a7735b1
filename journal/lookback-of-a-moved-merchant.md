# The lookback dropped the IDs of moved merchants

**Found by** an independent model tester. An input grew from 2 to 4 partitions shortly before a first start with `--start-from end --partitioner murmur2`. 111 of 200 retries were accepted again, without a report.

**Cause.** A lookback's payment that the named partitioner puts elsewhere was ignored, like a misrouted one. But the former system had accepted it, and its retry reaches a task that never reads it. With `learned`, the task already halted.

**Fix.** With `--earlier-ids all`, which promises that these IDs count, the task halts. The former partition count as `task.count` keeps every ID after a growth to a multiple, and `--earlier-ids retained` accepts the loss. Sending the ID to its present task would need a stage, which the payments job does not have.

**Test.** `StartPositionTest#merchantThatHasMovedWithinTheLookbackNeedsAcceptance`.

**Cost.** A first start also halts at an earlier payment of a producer with a wrong partitioner, whose retry can be in either task.

**Model review.** That includes an application of 0.4.0 that is upgraded within its lookback. The halt stays there too, because the alternative is an accepted retry. The first advice, a reset, was incomplete: under load, `end` is then a later offset, and a time repeats the other tasks' results. It now names a new output and an earlier time.
