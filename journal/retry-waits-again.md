# A retry on a slow disk never ended

**Found by** a model tester. A bad record, or one whose result was in the future, was called over 5,000 times while its task stood still.

**Cause.** Each attempt prepared the record again, and so began another wait for lookups. That wait discarded what the attempt knew: that it was the retry, or the answer of the brokers' clock.

**Fix.** A record waits for lookups at most once: `LookupGate` is reset when the record leaves the queue, not before each call.

**Test.** `StoreFailureTest.retryOfABadRecordStartsNoSecondWaitForASlowDisk`. With reads of 20 ms, the tester's script gives no verdict: the task advances steadily, but its 5,001 bad records take longer than the script's 60 s. A copy with a longer timeout passed after 102 s. With 2 ms it passes unchanged, in 12 s.
