# A cut from one broker during a handover stalled a task

**Found by** a model tester on real processes: 6 workers, 6 brokers and 18 tasks. A worker lost its connection to one broker and then got SIGTERM. In 2 of 9 trials a task waited 10.8 and 11.3 s, against 1.0 to 2.8 s in the others. With 0.4.0, 3 of 4 trials waited 11.4 to 12.7 s. No result was wrong.

**Cause.** The task is placed on its receiver before the cut is known, and the former owner can neither commit nor release. `MoveReconciler` revokes that claim only if the receiver reaches the broker that the holder misses. But only a standby or a member of the succession probes it (`Election.listWitnessedTasks`), and the receiver is the owner by then. So the claim stays until the holder releases it or exits, or for twice `progress.timeout.ms`. The more workers there are, the fewer receivers are in the succession.

The placement model confirms this, with 12 workers and 20 seeds for each row:

| Receiver | Stall in virtual time |
| --- | --- |
| In the succession | 1.6 to 1.8 s |
| Any other worker | 20.1 to 20.6 s |
| Any other worker, with the fix | 1.6 to 1.8 s |

**Fix.** The placed owner of a probed task is a witness too, while another worker has a claim on that task.

| Option | Outcome |
| --- | --- |
| Every placed owner is a witness | The same stalls in the model, but a stalled owner would also witness its own task |
| Revoke all claims of a session once one is revoked | Not built. It misses a session whose only task is the one in the handover |

**Test.** `UnreachableBrokerTest#cutDuringAHandoverToAnOrdinaryWorkerIsBrief`. `#cutDuringAHandoverToAMemberOfTheSuccessionIsBrief` is its control. With the fix, the tester's script waited 0.8 to 3.0 s in 8 trials, which alone proves little at the former rate of 2 in 9.

**Cost.** The receiver of a stalled handover probes that task's brokers, as it would have as a standby.
