# One check before a halt is cleared

**Problem.** A plan was exact unless one of about 100 calls added a loss, and each call ran only on some paths through `PositionPlan`: not after a move, not after a rewind, not for a held input. So [each campaign](incomplete-evidence.md) found another path without its check.

**Decision.** `FinalCheck` follows the plan of every resume, move and failover, and does not ask which path that plan took. It compares the planned position with the topics, and subtracts what any plan of this halt has printed (`LossLedger`). The rest needs an acceptance.

| It checks | When |
| --- | --- |
| No position passes a record or a deleted offset | Always |
| Each finding of the audit is printed or rewound | Always |
| The task writes no result that the output has | Always, for payments |
| The results reach the position, the last one is the task's own, and those around each election and abort are adjacent | If the audit is no proof: commits can be lost, or the state was reseeded |
| The output can have had no earlier results, and the input no other history (`StateCoverage`) | If commits can be lost |

A move hides which offsets the state has read, so the check runs before its commit, and the halt records that. Without that record it runs again.

It replaced eight cases of `PositionPlan`, `TaskResults` and `StateCoverage`. Two of them had failed open: a gap whose input was deleted, and one whose preceding result was. The mutations `planner-*` remove ten further cases, one at a time. `FinalCheckTest` passes with each, and fails once the check is removed too. Those cases stay, because they give an exact plan or a better text where the check can only print a loss.

A search now says whether it is a proof (`LostCommitCheck.isProof`). Before, a command took the topic's name in a list for one, although the search had left out a range, could not attribute a producer, or had found the output shorter than its baseline.

| Option | Outcome |
| --- | --- |
| Pair every input record with its result since the last audit | Not built. After a lost changelog that is all retained history, 118 million records a task for seven days. The two can differ only at an end, an election or an abort |
| Store the findings in the halt, and print them at the resume | Not built. The operator would learn of a loss only after the move that causes it |
| Let any printed loss without a range cover everything of its kind | Not built. "Unread records of the former topic are lost" would then cover aborted results |
| A loss whenever the input, the output and the changelog have had an election | Not built. Every rolling restart of the brokers looks like that |

**Cost.** One control record for each accepted plan and halted task, and a few reads for each resumed task. Workers do not run it, so a failover between workers is unchanged.

**Limits.** A library job's results name no input, so after lost commits the check can only call them unverified. After a failover it checks only that no result follows the paired ones. An acquisition still counts an election as audited if its search had no bound, as for the commits of an older release.

## The oracle

| Excuse | Now |
| --- | --- |
| A loss without a range excused its task for the rest of the run | Only the differences of its own recovery |
| "Unverified results" excused a retained record that no task had processed | It does not |
| A start as a new application was excluded if any disk was empty | Only if the starting worker's is, and no output has merely expired. Runs in which another disk survives are counted apart |
| Any refusal was accepted if a task had no disk | None is. Added partitions excuse only a refusal that names them |

The simulated operator now also reads the consumer group's offsets, as the command does, and `--dense` draws incidents of many kinds.

## Campaigns

All have the stricter oracle. A run has a needless acceptance if its results are exact without any. Most of those cannot be avoided, because the evidence is gone.

| Product | Mode | Runs | Failed | Wrong or missing results | Needless acceptances | Halts after a loss of evidence only |
| --- | --- | --- | --- | --- | --- | --- |
| Before the check | Damage | 1,338 | 2 | 0 | 218 | 1 |
| | Dense | 2,256 | 3 | 1 | 243 | 0 |
| | Dense, snapshots | 505 | 2 | 2 | 62 | 0 |
| With it | Damage | 1,571 | 0 | 0 | 270 | 1 |
| | Dense | 2,677 | 5 | 0 | 303 | 1 |
| | Dense, snapshots | 989 | 1 | 0 | 118 | 1 |
| 0898d20a | Damage | 6,351 | 3 | 1 | 1,096 | 5 |
| | Dense | 3,156 | 6 | 4 | 402 | 4 |
| | Snapshots | 2,364 | 1 | 1 | not recorded | not recorded |

The last three rows show no lower rate of wrong results than before the check. Of their ten failures, [three were wrong results of the product](deleted-evidence-of-a-first-start.md), and none of those passed this check: no task had halted.

| Seed | Cause | Fix and test |
| --- | --- | --- |
| 22000261, 22000477 | **Results repeated.** A state from before its cut-over was restored, and the output was recreated. No case looked at the output of a task that could not yet have results | The check does. `StateCoverageTest` |
| 20002068 | **Results were missing.** A coordinator lost a decision, and another client deleted the commit's output index. The audit doubted deleted indexes only after an election of the output | It also does if the output has a transaction there that has not committed. `LostDecisionTest` |
| 21000268 | **An avoidable loss of all state.** A reseed was killed before it deleted a foreign record. The repeated command set the disks aside, and a later search then met that record | Every interrupted reseed is completed. `IncompleteEvidenceTest` |
| 23002491 | The start of a recreated input equalled the position, so no resume committed the new topic ID | It does. `IncompleteEvidenceTest` |
| 25000134 | A worker found a tear in an output without an index, and `recover` did not search there | Both search the same outputs. `TornTransactionTest` |
| 20000517, 20001292, 21000249 | The simulated operator moved positions on a mirror without a repin. The wide excuse for refusals had hidden that | The operator pins first |
| 23002024 | Skewed clocks stalled a task before any damage, and the simulated operator did not correct them | [Probably its rule](deleted-evidence-of-a-first-start.md#the-other-seeds) |
| 23000090, 23000892, 23001785 | The model or the oracle needed over 120 s | Not diagnosed |

**Wrong guess.** That the consumer group's later offsets always show lost commits. An operator's move back leaves them ahead too, which made the resume of a library job unverified.
