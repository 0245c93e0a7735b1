# The maximum of a timeout stopped all processing

A model tester set `failure.timeout.ms`, and then `progress.timeout.ms`, to `Long.MAX_VALUE`, which is how Kafka's settings say "never". No payment got a result, and with the first key `/ready` passed.

**Cause.** Deadlines are sums of the clock and a duration, in many classes, and overflowed into the past.

**Fix.** `AttestConfig` shortens every duration to ten years, which also fits a `long` of nanoseconds. A refusal was rejected, because it would stop workers whose maximal `snapshot.retention.ms` works today. Saturating each sum was rejected, because the next new deadline would forget it.

**Cost.** None.

**Test.** `AttestConfigTest#maximumOfADurationCannotOverflowADeadline`.
