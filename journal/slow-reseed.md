# A slow reseed could not finish

**Found by** an independent model tester, who read the [limits of recovery](operator-recovery.md).

**How it showed.** On the simulated log, a reseed whose transaction lasts 90 s fails at the default transaction timeout. One of 180 s failed with any timeout. The tests delay the commit request; no large task has been reseeded on real brokers, and the heap was not measured again.

**Cause.** The state replaces the changelog's, so one transaction must hold all of it. The command also ended every wait after two minutes.

**Fix.** It waits 15 minutes for a commit, the longest transaction that brokers allow by default. The operator can therefore raise the producer's timeouts.

**Tests.** `SlowReseedTest`.

**Open.** The defaults still allow 60 s, and the records are still built on the heap. A longer default is refused by brokers with a lower `transaction.max.timeout.ms`. Streaming needs a writer that accepts a transaction in parts, which changes the workers' commit path; it was not attempted.
