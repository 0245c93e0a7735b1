# A restore waited for a day at a halted task

**Found by** a model tester on real brokers.

**How it showed.** A task halted at a record or at its state, and `attest restore` printed that every 10 s until its timeout of 24 hours.

**Cause.** The command ended its wait only at a halt in the control topic. A halt of one copy is only in the heartbeats.

**Fix.** It exits with the reason once two reports, 10 s apart, show the same task halted. One report is not enough, because a worker reports a halt for a moment after it was cleared.

**Tests.** `StateContextTest.restoreExitsAtAnUnpublishedHalt`.
