# A fence of a transaction that Kafka never completes

**Found by** the simulation with generated damage, and by a model reviewer on Kafka 4.2.2. `__transaction_state` lost 7 s and ended with a `PrepareCommit`. Every task of that session stayed in `ACQUIRING`, and `attest recover` passed.

**Cause.** The new coordinator repeats the decision's markers. A partition that has the producer's later epoch refuses them, and Kafka then cancels the rest and keeps the state. Every abort fails with `CONCURRENT_TRANSACTIONS`, and the ID never expires. The same holds for a `PrepareAbort`, which passes the fence but kept the search for hanging transactions waiting.

**Decision.** In that state the ID can neither begin nor end a transaction, which is all that a fence must achieve. After a second in `PrepareCommit`, the fence asks the transaction's partitions for records of a later transaction. If one has any, and the coordinator still has the same decision after an acknowledged write, the ID counts as fenced, and as having written all markers. Its later open transaction is then a hanging one, which halts the task for `attest recover`.

A partition admits records only after their registration is replicated. So that proof cannot succeed unless Kafka has lost an acknowledged record, and `fence.pml` holds unchanged with the rule (4.4 million states). It fails without either part of the proof.

| Option | Outcome |
| --- | --- |
| An assumption | Rejected by the model reviewer: the partitions show the loss |
| A halt, and a command that removes the claim without a fence | Not built. Acquisitions, `repin` and `reset` also fence sessions that have no claim |
| Make the partition accept the marker | Needs the expiry of its producer state, one day by default, and then another election |
| Take an open transaction as the evidence | It disappears when `attest recover` aborts that transaction. The partition's last sequence number stays |

**Limit.** After such an expiry and election the coordinator completes the decision. A process that has been paused since then at exactly the next epoch could commit once more. That forks the changelog, which halts the task, as after any fence that Kafka has lost.

On Kafka 4.3 and later no transaction counted as hanging, because a worker can write a [skipped marker](skipped-markers.md). One now does if the coordinator no longer shows its outcome.

## A second loss removes the evidence

If the partitions then lose the later transaction, or are deleted, nothing tells the coordinator from a slow one that will complete the commit. The session could then continue, so no fence may pass. The tasks stalled for good, and the simulation's test ignored that failure.

A newly elected coordinator repeats the markers, and no partition refuses them any more. A worker has no ACL to elect one, so the fence's error, which the stall and `attest recover` print, now names that remedy. The simulated operator follows it only where the simulated coordinator needs it, so any other fence that does not end still fails the run (`StuckTransactionTest`). A stuck abort passes the fence, and leaves its transaction open, so the timeout of a command that reads the changelog names the remedy too. This was not reproduced on a real broker.
