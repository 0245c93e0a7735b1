# Window results were late behind a topic of the same job

**Found by** a model tester. A sum of counts that passed `to(topic)` and `stream(topic)` got 0 of 3,600.

**Cause.** The runtime runs such a record at its sender's time, which is the first window's closing. The DSL gave the reading stream no delay.

**Fix.** The reader has the largest delay of the topic's writers. They can be added after it, so it is computed at `build()`, as a [handler delay](handler-delays.md).

**Test.** `ChainedStepsTest.windowResultsAreNotLateBehindATopicOfTheJob`.

**Cost.** The second windows close later by the grace period of the first.
