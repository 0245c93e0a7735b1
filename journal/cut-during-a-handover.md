# A cut from one broker during a handover stalls a task

**Open. Found by** a model tester on real processes: 6 workers, 6 brokers and 18 tasks. A worker lost its connection to one broker and then got SIGTERM. In 2 of 9 trials a task waited 10.8 and 11.3 s, against 1.0 to 2.8 s in the others. With 0.4.0, 3 of 4 trials waited 11.4 to 12.7 s. No result was wrong.

**Cause.** The task is placed on its receiver before the cut is known, and the former owner can neither commit nor release. `MoveReconciler` revokes that claim only if the receiver reaches the broker that the holder misses. But only a standby or a member of the succession probes it (`Election.listWitnessedTasks`), and the receiver is the owner by then. So the claim stays until the holder releases it or exits, or for twice `progress.timeout.ms`. The more workers there are, the fewer receivers are in the succession.

The placement model confirms this, with 12 workers and 20 seeds for each row:

| Receiver | Stall in virtual time |
| --- | --- |
| In the succession | 1.6 to 1.8 s |
| Any other worker | 20.1 to 20.6 s |
| Any other worker, if a probed task's placed owner is a witness too | 1.6 to 1.8 s |

**Not fixed yet.** The last row is one more condition in `listWitnessedTasks`. It was found too late for the fault tests, and has run only in this scenario of the model. It also makes a stalled owner a witness of its own task, whose effect on the verdicts and the number of probes is unchecked. Another option, which was not built, revokes all claims of a session once one is revoked.

**Test.** `UnreachableBrokerTest#cutDuringAHandoverToAnOrdinaryWorkerIsBrief`, a `@KnownBug`. `#cutDuringAHandoverToAMemberOfTheSuccessionIsBrief` is its control.
