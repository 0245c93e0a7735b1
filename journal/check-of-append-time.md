# `attest check` failed a correct output with `LogAppendTime`

Found by an independent model tester.

**Cause.** It required each result to have its payment's timestamp, which the broker had replaced.

**Fix.** It compares only a timestamp that the producer has set.

**Test.** `TaskCheckerTest.acceptsTheTimestampThatTheBrokerHasSet`.
