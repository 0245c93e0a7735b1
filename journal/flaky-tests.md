# Tests that failed now and then

The developers of 0.4.0 listed seven such tests. None of the failures had kept its logs. Each was run again to find its cause; a simulation is deterministic, so there the scheduler's seed was varied instead.

| Test | Reproduced | Cause | Change |
| --- | --- | --- | --- |
| `TransferTest#transfersSlowDownWhileEitherSideHasABacklog` | 4 of 24 runs, with latency on the state flag | It added its backlog 18.5 s after a crash, but the transfers begin after 18.4 to 22.6 s, depending on the schedule. They could end first | An identical run without a backlog gives the time. The ratio is unchanged. 0 of 18 failed, the failing seeds among them |
| `TransferTest#changelogReplacesASourceBehindAFirewall`, which was not listed | 4 of 20 | It expected a replay of commit 1, but a task's rebuild start can have passed that commit | It expects a replay of the rebuild start |
| `TransferTest#stoppingOwnerWaitsForATransferThatOutlastsItsTimeout`, not listed | 2 of 20 | At its rate of 690 bytes a second, one file could take 43 s, so the transfer showed no progress for 30 s | The same 70 s are spread over four tasks instead of two. It still fails if progress does not extend the stop. A model reviewer pointed out that the old failure was a real limit, so that case is now a `@KnownBug` test of its own |
| `ChangelogRepairTest#rewriteThatIsTruncatedInTurnIsWrittenAgain` | 0 of 210 | [Seen once](changed-tests.md): it deleted records that the standby had not read, so the wipe was right | It waits for the standby, and asserts that the rewrite is still unfinished |
| `QueryIT#replacedOwnerNeverAnswersFromItsOldState` | 0 of 12 on three saturated cores | Inferred: the task moved between the choice of the owner and its cut. That worker then knows the new owner, and forwards | Every round must give 503 or the current total, and the test repeats the cut, at most five times, until it has seen a 503 |
| `LateRequestIT#lateCommitEndsNoLaterTransactionAndLateWriteJoinsNone` | Not run | The spare producer's request | None. The test already selects requests by client ID; the note was out of date |
| `GroupingTest#keepsTasksOfOneBrokerTogether` | 2 of 24 runs with other seeds | Each such worker had a task with five times the base load on one of its outlying brokers. `BrokerCost` makes no swap that adds imbalance, and only exchanges one task for one, so it is a local optimum | None. The manual promises no bound, the test's is unchanged, and its own seed passes |
| `ManyTasksTest`, seed 410004 | Not again | [Slow moves after graceful stops](changed-tests.md), which is the known issue of rolling restarts | None |
| `RestoreSuccessionIT#exportedApplicationIsFencedAfterItsOutputIsRecreated` | 0 of 24 on three saturated cores; later once in CI, with its message | The worker stopped within a second of its last commit, which [never reached the consumer group](final-group-offsets.md) | The product publishes it. The test is unchanged |

**Wrong guesses.**

- That the recreated output's creation returns while the broker still has the old topic. In 40 deletions and creations in a row it never did.
- That a pause of the owner just before the cut would reproduce the query's failure. That run passed, probably because the task had already returned.
- That more starvation would show the causes. At the lowest priority on busy cores, the tests only timed out while connecting. The recreated output's test needed the opposite: a machine that is fast enough to stop a worker within a second.

## Two seeds of the DSL's campaign

Seeds 117 and 519 of 600 reported missing late records, also on earlier builds. The records were all in their topic, once each. The oracle took an output's partition for the task that wrote it, but a combiner finds late records before the stage, and writes them by key. When the key's task had no commit in the same transaction, the oracle never counted them. It now reads the input partition from a header of the record; nothing is excused. `PipelineSimulationTest` runs seed 117. The first guess, that the model and a task with two partitions disagree about lateness, did not fit seed 519.

## A range that began at a marker

`StateCoverageTest#abortedResultsOfAFormerInputArePrintedAsMissing` expected the printed range to begin at its own payment. After a change of the schedule, the random input before it ended with an offset that had no committed record. The input is recreated in that test, so the command cannot know that, and rightly began one offset earlier. The test now processes a payment of its own first; its assertion is unchanged.

## A transition that one seed in a thousand reaches

`SimulationTest` requires every phase transition, and once no seed of its 1,500 took a standby back to `RESTORING`. No product change had removed it: 1 of the first 900 seeds reaches it, both before and after the work on scale. At that rate about one schedule in five fails the test, and most run extra batches. The standby has to lose its position, but the owner defers truncations for every standby that answers.

The test now also counts a directed run under the same invariants, in which the standby neither fetches nor answers until the truncation has passed it. That reaches the transition with 40 of 40 seeds. No expectation or seed was removed. The next rarest expected cases, I/O errors in an append and in a sync, have 25 and 28 of 900 seeds, so the first batch nearly always suffices.

## A false halt that depended on the schedule

`AddedOutputTest#resultsOfARolledBackTaskHaltNoOtherTask` was right, and [the product was wrong](false-halts-of-the-shared-search.md#during-a-rollback). The test is unchanged.
