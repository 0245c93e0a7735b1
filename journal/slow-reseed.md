# A slow reseed could not finish

**Found by** an independent model tester, who read the [limits of recovery](operator-recovery.md).

**How it showed.** On the simulated log, a reseed whose transaction lasts 90 s fails at the default transaction timeout. One of 180 s failed with any timeout. The tests delay the commit request; no large task has been reseeded on real brokers, and the heap was not measured again.

**Cause.** The state replaces the changelog's, so one transaction must hold all of it. The command also ended every wait after two minutes.

**Fix.** It waits 15 minutes for a commit, the longest transaction that brokers allow by default. The operator can therefore raise the producer's timeouts.

**Tests.** `SlowReseedTest`.

**Second fix.** The writer now takes a transaction in parts, so the heap holds two records of 4 MiB. Workers do not use that call. The command asks the brokers for their longest transaction timeout. Several transactions were rejected, because an interrupted reseed would leave half a state that replaces every copy.

`LargeReseedIT` runs with a heap of 64 MB. On one broker, a task of 1.9 GB (85 million IDs) was reseeded with a heap of 512 MB, after a killed attempt and with 80 s of broker pauses. The earlier code ran out of a heap of 400 MB.

**Cost.** A killed command's transaction blocks the halted task's changelog until the next action or for 15 minutes. A task must still be written within the brokers' limit.

**A third attempt.** The writer committed each record of the export in a transaction of its own. The directed tests of the recovery passed, but 11 campaigns of `DamageSimulationTest` failed; the seeds that were read had a verified state with another stream time than the model's. Whether the product or the oracle is wrong there was not found out. The change is unsafe in any case: a commit's header does not show that its export is incomplete, so after an interruption `resume`, `get` and `export` would take half a state for the task's. It needs a rule in every reader of the changelog, and a new feature level. It was undone.

**Still open.** A task must be written within `transaction.max.timeout.ms`, which an operator can raise on the brokers. `SlowReseedTest` has that as a known bug.
