# The default maximum delay is 5 s

**Found by** a model review of [our own measurement](logical-time.md): with live producers and the default of 0, one run had 633 late records instead of 358.

**Cause.** An idle partition advanced to the brokers' clock. Every live record is older than that when it arrives, so timing decided its position.

| Option | Why not |
| --- | --- |
| Refuse a job that states no delay | No running job without `setMaxDelay` could be upgraded unchanged |
| Derive it from the grace periods | A grace period of an hour would delay every result by an hour, and one of 0 would leave the bug |
| The producer's `delivery.timeout.ms`, 120 s | It bounds a producer in trouble, but delays each result behind an idle partition by 2 minutes |

**Fix.** 5 s, which covers batching, a few retries and a small clock error. It is a judgement, not a measurement. A slower producer still needs `setMaxDelay`, and its records are counted as delayed.

**Test.** `MaxDelayTest.defaultCoversALiveProducer`. The random jobs that draw a delay of 0 now state it.

**Cost.** Results wait 5 s while a partition is idle. `setMaxDelay(Duration.ZERO)` restores the former behavior.
