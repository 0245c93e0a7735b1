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

**Model.** `checkpoint.pml` came after the code. It is a model of its own, because `audit.pml` has an intact changelog and one owner at a time. It holds in 130,452 states, under the assumption below. It fails without the search for a barrier, if that search precedes the anchors, and if a transaction that was sealed before them replaces it.

## What remains

**Wrong guess.** That a changelog without a later barrier shows that there was no successor. Writing the model raised the case in which the barrier is lost too, before the former owner looks for it. Spin confirms it with `CHECK_AFTER_BARRIER_LOSS`, and `ResultAttributionTest#checkpointOfAFormerOwnerHidesNoCommitAfterALostBarrier` repeats a result. It is a known issue.

| Option | Outcome |
| --- | --- |
| After the search, require the changelog's leader epoch of the acquisition | [Built](../experiments/checkpoint-epoch/README.md). That test and all earlier ones of `ResultAttributionTest` and `OutputAuditTest` passed. But after a harmless election a stopping worker stores no checkpoint, and its task halts once the output expires. The new `#stopAfterAnElectionOfTheChangelogAuditsEveryOffset` shows that |
| In another epoch, also accept a control topic that is read to its end and has no later claim | Not built. It would leave only a loss in both topics |

## A rotation left a transaction open

The new timing failed `#stopUnderLoadAuditsEveryOffset`, for an older cause. An acquisition begins an empty transaction on the session's spare producer. A rotation within the next 3 s closed that producer, and the coordinator aborted the transaction at its timeout. That marker followed the last checkpoint of a worker that had stopped meanwhile, so its expiry and an election halted the task on an intact log. A rotation now commits the former producers' empty transactions, and the last audit waits for that.

**Model.** `producers.pml` got idle transactions after the code. With one of them and two others it holds in 6.0 million states, also if the idle one begins or commits after the rotation, the old claim's tombstone or a rival's fence. It fails if the rotation only closes the former producers, or if the last audit does not wait for them.

**Wrong guess.** That the new check had suppressed a needed checkpoint. The changelog had it.

## The models

Neither change was checked with Spin. `audit.pml` has one owner, so it could not show this bug; the check only withholds checkpoints. `producers.pml` states that no record commits after a fence, and the transaction that a former producer now commits has none. No claim, fence or barrier step has changed.
