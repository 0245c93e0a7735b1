# A former owner's checkpoint hid its successor's lost commit

**Found by** a model developer, who read the [last audit of a stopping worker](final-audit-of-a-handover.md). A directed simulation then repeated a result.

**Cause.** A checkpoint says two things. That earlier results were present stays true whoever writes it. That later results are above its high watermarks holds only if those were read before a successor wrote. An owner that is closing, paused or cut off could read them between its successor's results and their commit record. If the changelog then lost that commit, the search began above its results, and nothing halted.

**Fix.** A successor's results follow its barrier. So after it has read the anchors, an owner must see that no later claim has one. The commit of a transaction that it began afterwards shows that, because a barrier follows a fence. An owner that has not committed for 3 s, or that stops, reads the changelog from its last commit on. The append itself may then be late.

| Option | Outcome |
| --- | --- |
| End the round when the successor's claim is read | A worker that is cut off does not read it, and a closing one lost needed checkpoints |
| Readers ignore a checkpoint behind a later barrier | Not built. Its writer can have truncated the changelog up to it, which would then look unaudited |
| Read the changelog's end before every checkpoint | Built. A busy task then read batches in each round, which `OutputAuditTest` forbids |

**Test.** `ResultAttributionTest#checkpointOfAFormerOwnerHidesNoLostCommitOfItsSuccessor`. The successor's first checkpoint supersedes the wrong one, so the test delays that.

**Cost.** A busy task's checkpoint waits for one more commit, and an idle one's for one fetch. An acquisition has no new step.

## A rotation left a transaction open

The new timing failed `#stopUnderLoadAuditsEveryOffset`, for an older cause. An acquisition begins an empty transaction on the session's spare producer. A rotation within the next 3 s closed that producer, and the coordinator aborted the transaction at its timeout. That marker followed the last checkpoint of a worker that had stopped meanwhile, so its expiry and an election halted the task on an intact log. A rotation now commits the former producers' empty transactions, and the last audit waits for that.

**Wrong guess.** That the new check had suppressed a needed checkpoint. The changelog had it.

## The models

Neither change was checked with Spin. `audit.pml` has one owner, so it could not show this bug; the check only withholds checkpoints. `producers.pml` states that no record commits after a fence, and the transaction that a former producer now commits has none. No claim, fence or barrier step has changed.
