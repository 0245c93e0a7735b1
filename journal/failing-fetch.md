# An owner kept a task whose input it could not fetch

Found by an independent model tester: when responses above 8,900 bytes did not reach one worker, its task had no result until the fault ended, beside a healthy standby.

**Cause.** Every step of a running task counted as progress, and the probe of the broker is small enough to pass.

**Fix.** While fetches from a known leader fail, a running or acquiring owner counts as waiting, so its tasks move after `progress.timeout.ms`. A larger probe would have covered only this fault.

**Test.** `FailingFetchTest#taskMovesToAWorkerThatCanFetchItsInput`.

**A bug of the fix.** An independent model tester found that a consumer quota now evicted a healthy worker every 12 s. A stall under a quota no longer counts (`ConsumerQuotaIT`).
