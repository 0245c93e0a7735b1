# A lost claim left its owner unfenced

**Finder:** an independent tester of the core.

**Symptom:** the control topic lost its tail with the claim of a paused owner. The successor fenced nobody, both committed
the same input, and the changelog forked.

**Cause:** only the control topic named the sessions to fence.

**Fix:** barriers and commits carry a leader epoch of the control topic in which their claim was live, and barriers name their
session. After its barrier, an acquisition or `attest recover` fences the writers of the last commit and of later barriers
whose epoch differs from its own. It then repeats the barrier and the check (`WriterFence`). A commit's session is found by
its producer ID, which also covers commits of older releases.

**Tests:** `LostClaimTest`, `models/claims.pml`.

**Cost:** 17 bytes per barrier, and about 5 per commit once the control topic has had an election. While a task has no commit
since the latest election, each acquisition adds a lookup, fences and a barrier. A planned move then ends the previous
owner's session once.

## Sessions that the changelog does not name

No fence reaches a session that has rotated its ID since its last commit, or whose barrier is lost too.

**Fix:** the first commit of a task after a barrier or a rotation runs a `GapCheck` between its append and its commit
request. It reads the offsets since the owner's previous record. Another commit there that is not aborted ends the session,
and so does an append below that record. Of two unfenced owners, the one that appends first continues. Nothing halts.

**Tests:** `LostClaimTest`, `GapCheckTest`, `LogContract`, and `UNNAMED_SESSIONS` in the model. That also held with two
elections, after 32 million states.

**Cost:** one fetch for each task and rotation, and one in an acquisition's first commit if a marker follows its barrier.

| Rejected | Why |
| --- | --- |
| Fence only the last commit's writer, or only earlier epochs; omit the second barrier or check | Spin finds a fork for each |
| Append a barrier at each rotation | A later commit on the old ID hides it, and `TearCheck` takes a barrier as proof that earlier transactions were checked |
| Check the gap of every commit | The owner's own markers leave one, so each commit would need a fetch |

## A barrier that is lost and refilled

If the changelog loses several records before the barrier too, the successor's commit can end at or below the barrier's offset. The
gap was then empty, and both owners committed.

**Fix:** the `GapCheck` starts at the owner's previous record, and compares it: a barrier by its nonce, a commit by its producer ID
and epoch. A deleted offset is accepted, because a snapshot must still commit, and no owner truncates its last commit.

**Tests:** Spin holds after 3.9 million states, and finds the fork with `NO_BARRIER_READ_BACK`. Without the comparison, 4 of the 8
cases of `LostClaimTest.ownerWhoseLostBarrierIsRefilledCommitsNoFork` repeat a result.

**Cost:** one fetch from the leader in each acquisition's first commit, for all its tasks in parallel. It waits for no
replication. It was not timed.

| Rejected | Why |
| --- | --- |
| Overlap the read with processing or with the append | The owner can pause after the read, and lose its barrier then |
| Skip the read if the leader epoch is the barrier's | A successful produce response has no leader epoch, so a writer knows only a lower bound |

**Wrong guess:** that only the start offset had to move. After a rotation, the check then took the owner's own commit for another
session's.

## Older releases

An owner of 0.1.0 or 0.2.0 checks no gap, and its barrier names no session. [The upgrade](old-releases.md) therefore fences every
session once.

## A fence that the coordinator loses

**Found by** generated damage, in 1 of about 6,000 seeds. `__transaction_state` lost its tail while an owner was paused. A fence before the loss is undone by it. A fence after it raises an earlier epoch, and can arrive at exactly the one that the producer holds. The owner then committed after its successor, results repeated, and the fork halted the task.

**Fix:** every commit runs the `GapCheck` if at least three offsets lie between it and its predecessor. A successor's commit needs that many: the predecessor's marker, a barrier and itself. An owner's own markers leave at most two while it commits in every transaction of its session, so the check that was rejected above for its fetch is now rare. A successor that has not appended yet finds the old owner's commit with its own first check.

| Rejected | Why |
| --- | --- |
| Raise the epoch by more than 1 | It moves the coincidence, and does nothing for a fence before the loss |
| Check after a pause above the failure timeout | Safety would rest on clocks |

**Tests:** `LostClaimTest#ownerWhoseFenceIsLostCommitsNoFork`, and `LOST_FENCES` in the model, which also held with one election of the control topic, after 54 million states.

**Cost:** one fetch from the leader for a task's first commit after several audit checkpoints, or after markers of transactions in which it had no record. It was not timed.

### The changelog loses the successor's commit too

Then the changelog has no gap, but the output does. The paused owner committed, and results repeated.

**Fix:** if three offsets lie between a task's results in a partition of its own, the commit compares the leader epochs of the task's last two changelog records. If they differ, it reads those offsets, and another transaction there that has not aborted ends the session (`OutputGapCheck`). The next acquisition tells a lost commit from another application's records.

| Rejected | Why |
| --- | --- |
| End the session at any election with such a gap | A task's own empty transactions leave one, so most elections would end sessions |
| Read the gap without comparing epochs | Another application's transactions would end every session at once |

**Tests:** `LostClaimTest#ownerWhoseFenceIsLostWithTheCommitOfItsSuccessorRepeatsNoResult` and `#foreignTransactionBeforeAnElectionHaltsNoTask`. `LOST_COMMITS` in the model holds for 93,629 states, and forks without the check. It assumes that the check finds the results, so only the tests cover the three offsets and the comparison of epochs. The loss was not tried on real brokers.

**Cost:** two concurrent fetches for a commit after such a gap, which is each commit if another producer writes the same partition. It was not timed.

**Limit:** a shared partition always has a gap, and nothing there names the task. A commit without results has no gap to check.
