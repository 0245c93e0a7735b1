# A coordinator loses the decision of a confirmed commit

**Found by** the simulation with [generated damage](generated-damage.md), in 2 of 8,000 seeds. `__transaction_state` lost the decision of commit N before an output had its marker. The session's other producer committed N+1, and the next coordinator aborted N. Its results were missing, and nothing halted.

**Cause.** The [audit](audit.md) took a last stable offset above a transaction for its commit, unless that partition had had an election. An abort makes it stable too. The tear check starts at the last commit, because it assumes that a confirmed commit is whole.

**Decision.** A transaction changes its outcome only at an election of a partition or of a coordinator, so the audit watches both. It sums the leader epochs of `__transaction_state` after it has read the stable offsets. If that sum differs from one that preceded the transactions, it reads their markers, in the outputs and in the changelog. Checkpoints have the sum, so a running owner, a successor and `attest recover` share the rule. An acquisition does not wait for it: the loss is the same a second later.

| Option | Outcome |
| --- | --- |
| Begin N+1 only after the markers of N | Not built. It ends the overlap of the two producers, for every commit |
| Rely on the second, opposite marker in the changelog | It can follow the barrier, and is absent if the changelog's first marker aborts too. It remains the evidence for results that have expired |
| Check the last transaction of each producer | Fails in `models/decision.pml` after 65,118 states, and in `LostDecisionTest`. The abort raises the epoch to the one that the producer expects, so it commits again. An intact transaction now proves only those that its own coordinator began |
| Read the markers in every round | Not built. With a stage of 2,048 partitions, that is millions of fetches for each round |
| The epoch of each producer's own coordinator | Not built. A successor knows only producer IDs, and finding their transactional IDs lists all of a cluster's. A broker's restart elects several coordinators anyway |
| Ask one broker for the epochs | Not built. A stale answer would hide the loss for good. Every broker is asked, and a missing answer counts as an election |
| Repair instead of halting | The results would follow later ones. `attest recover` rewinds, and prints the repeats |

**Cost.** In each round, one more offset lookup for each task, and a few metadata requests to each broker for each worker. After an election, two rounds read their part of the changelog again, and about two transactions of each output partition.

**Limit.** A job without outputs has no rounds. A commit that its changelog aborts is found by a standby or a rebuild. Below feature level 4, a successor audits only from the last commit on.

## The changelog loses those commits too

No output index then locates the aborted results. The plan of `attest recover` compared the two results around each election of the output, and printed nothing. It now also compares those around each aborted transaction in the last 2^18 offsets (`RecoveryPlanTest#abortedResultsOfALostCommitArePrintedAsMissing`). A task halts at its next audit, so an earlier abort has been seen; reading a whole output would take hours.

## Wrong guesses

- *Only the outputs need the check.* In five of the directed cases the changelog aborted N too. An owner without a standby then reused its own disk, and the search skipped N as an ordinary abort. A gap in the sequence numbers now shows that it was confirmed.
- *An aborted commit before a committed one, without a barrier between them, is that evidence.* A fenced session can write after its successor's barrier.
- *The sum need not precede a transaction in flight, since its producer checks the epoch itself.* The first model held without that rule, because the producer's check and the task's notice of it were one step.

## Two mistakes that the same seeds showed

An acquisition's audit ran beside its tear check. When an abort marker of a torn transaction took more than 10 s, the audit wrote a commit marker before it. The results were right, but by a race, so the audit now follows the tear check.

After an operator had aborted a torn transaction everywhere, the simulation took the task's next commit for its repair if the outputs were equal. It then reported their old offsets, which `OutputsAreOrdered` refused. A repair has no other commit record.
