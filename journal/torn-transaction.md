# Two coordinators decide one transaction in opposite ways

**Found by** an independent model tester, with pauses and kills alone. A follower of `__transaction_state` paused during a
commit, the owner and a leader died, and two coordinators stopped in turn. Forty payments had 30 or 50 results. Nothing halted.

**Cause.** A new coordinator writes the markers of a decision that it has loaded but not replicated (KAFKA-21349). If the next
election loses that decision, the transaction is open again, and each partition keeps whichever marker it gets first. The
manual said that no client could prevent this. That was wrong: in every run, the second decision was our own request.

## Fix

| Step | Mechanism |
| --- | --- |
| Locate | Each commit with outputs has an output index in the changelog. Sequence numbers attribute the records of a shared partition to tasks |
| Detect, in the owner | After each commit it reads the transaction log's leader epoch. If that has changed, the commit counts only once every first marker commits |
| Detect, in an acquisition | After the barrier, the first markers of the last transaction that committed anywhere are compared. The comparison is skipped if the changelog's marker has the coordinator epoch that the index names |
| Repair | One transaction repeats the task's aborted records, the commit record included, and the task is claimed again. A repair has its own index, so a torn repair needs no further rule |
| Prevent | A fence completes the commit of an open transaction that has a commit marker. An owner does not repeat its commit request after it has seen an abort marker |

`models/tear.pml` came first. The simulation's new fault then found a mistake outside the model: the first version let the
last commit *marker* end the search, but a session's two producers deliver their markers in any order.

| Rejected | Why |
| --- | --- |
| Write the outputs first, and their exact offsets in the commit record | One more replication in every commit. The index names the writer's previous offsets instead, and is corrected only if they are too high or far behind |
| End the session after every election | Each broker restart would make tasks verify again |
| Process the input again and drop the results that exist | A second run need not give the same results |
| Halt when a marker is deleted | An idle task would halt once retention has passed its last commit |

**Tests.** `TornTransactionTest`, `TornRepartitionTest`, the simulation's `TORN_TRANSACTION`, and four cases of `UnreplicatedCoordinatorIT` on three
brokers. Before the prevention was added, the tester's case tore the transaction in each direction, and the repair gave 40 results.

## Cost

These follow from the code; no latency was measured.

- Each commit with outputs: about 40 bytes of changelog for the payments job, and one metadata request after `EndTxn`.
- A producer's first commit to a large partition, or one 262,144 offsets after its last: one more produce request.
- Each acquisition reads its last commit once more. The fence of an open transaction asks the leaders first, and waits up to
  300 ms for one that is down.
- Workers need the ACLs Read on each output and Describe on `__transaction_state`.

## Limits

A tear can go unnoticed if its [marker is deleted](truncated-tear.md) before the task is acquired again, or with an
[older release](unindexed-tear.md). Between a tear and its repair, readers see the committed half alone.
