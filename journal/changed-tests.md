# Review of changed tests

A fault test may be replaced only by one as strict. An independent model reviewer, which wrote none of the changes, read ten commits of 0.2.0 and every change to an existing test, invariant, workload, mutation or checker from 39d07dc to 288cabdb. The system passes every restored check.

## Weakened, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| 39d07dc `TaskChurnIT` | Any bound on a task's open files under load | Growth below 10 per task, from the merge fan-in. The old 5 was wrong: 5.2 is measured |
| d6f7cef `BrokerLimitsIT` | Verdicts after the first | No halt and no wipe in any log |
| b28ead5 `PeerFirewallTest` | A fenced worker's new claim could pass as a renewal | No task leaves `RUNNING` |
| ce86685 `ReconnectTest` | The test of 30 rounds | Restored |
| 4e1cbe8 `TransferTest` | One anchor per task | Restored |
| bed4a67 `FOREIGN_DISK` | Another cluster's disk at a first start | `LostTopicsTest` requires the halts, and no wipe |
| 7fea0522 `ChangelogHistory` | A repair's commit passed at any position | It must directly follow a barrier. Its record names the former claim, so this checker cannot identify its writer |

Later commits had already restored the fuzzing of format 1 (9987e45) and `PeerVerdictTest`'s bound on all reports (1d6d349).

## Weaker, and left so

- 0451a5a3: about one in eight runs of the repartitioning job remains eligible for `TORN_TRANSACTION`. The others can delete the evidence, which is a known issue with a `@KnownBug` test in `TornTransactionTest`. The exclusion was [removed with that bug](truncated-tear.md).
- 1d6d349: a worker's 500 ms pause in its first 8 s is no longer always tolerated. The doubled timeout was removed [on purpose](suspicions.md), and the test follows the documented timeouts.

## As strict

- **Set-up races:** f3d2ee0, fe57cf3, `LateRequestIT`, `LogContract`, `HaltTest`, `RecoveryActionsTest`.
- **Wrong expectations:** a947f49, `NoStallIsSilent`, `OutputsAreOrdered`, and `ChaosIT`, which permits a call's timeout only after a hang of that length.
- **Changed behavior, asserted as exactly:** the rest of 9987e45 and 4e1cbe8, `RunbookEndsTheHalt`, `OrdersModel`, `PaymentsWorkload`, `DeploymentTest`, `ClusterChangeTest`, `LeaderlessOutputIT`, `InputRecoveryIT`, `UnsafeClusterIT`, and the tests of expiry and feature levels.
- **Stricter:** `WrongRunsTest`, `SafetyRulesTest`, `TransferTest`'s deferral, the partitioning tests and checker.
- **Closer to Kafka:** 2e44cdff. A simulated transaction whose marker is lost still stays decided, whereas Kafka would leave it open.
- **Mutations:** each refreshed patch removes the same rule. Only `query-revocation` was run; the rewritten `QueryIT` detects it.

## From 288cabdb to c5983b0b

A second independent model reviewer read these changes.

- **Weakened, and partly restored:** `TakeoverIT` waits for the expected advice, not the first, so any "Keep the old system running" could precede it. A healthy task must again never be reported as halted. Other stalls stay permitted, because they are true under load; `StallFilterTest` covers routine waits. Advice to stop beside a halted task still fails the test.
- **Changed behavior, asserted as exactly:** `FailedRecordTest` counts exactly two attempts. `RestoreIT` skips the same batch at its new offset, and imports an unrelated total to reach the same comparison; `RestoreGuardIT` covers the earlier refusal. `ResultAlignmentTest` follows a reworded refusal, and removes an ambiguous marker before the offset that must pass.
- **As strict:** `ChangelogHistory` skips only records with neither key nor value. The mutation `apply-after-commit` has new context only.
- **Stricter:** `ExpiredTombstoneTest` has a second table, and `ResultAlignmentTest` requires the refusal of two more offsets. The other changes add tests, extract helpers, or are the restorations above.
- **Preconditions, in c5983b0b:** `QueryIT` waits for a balanced placement before it selects the owner, and queries every worker first. The assertions after the fault are unchanged. That a move caused its one failure, a current answer instead of 503, is inferred. `DiskIsolationTest`'s merge test has a fixed capacity, which is stricter. It is below the final assertion's bound, so only a full disk can fail that test.

## `LateRequestIT` in 1f24ed94

An independent model reviewer read this change and Kafka 4.4.0's `TransactionCoordinator`, and ran no test. `lateCommitEndsNoLaterTransactionAndLateWriteJoinsNone` failed once because its late `EndTxn` got `NONE`. The logs are lost, so **the cause is inferred**.

- **The old test was wrong.** Kafka answers `NONE`, and writes nothing, to a commit at the previous epoch in state `COMPLETE_COMMIT`. That lasts until the same producer starts another transaction, which the spare producer may never do. After that, the answer is `PRODUCER_FENCED`.
- **No product bug found.** The only other `NONE` for a commit is in state `ONGOING` at the same epoch, which would commit an open transaction. The writer never reuses an epoch: `takeEpoch` clears it, a successful `EndTxn` supplies the next, and a failure ends the session. This rests on the code alone, because the failed run stopped before it checked that the transaction was still open.
- **As strict.** The change adds two waits. The faults, limits and assertions are unchanged, and `NONE` still fails the test.
- **Remaining gaps.** The 20 later requests are counted across all producers, and the first `checkResults` need not cover every task's first commit. So the held request can still be the spare producer's, and fail the test falsely. As before, the open transaction need not be that of the held request's producer. Selecting requests by client ID would close both gaps.

## `SlowReseedTest` in edd523d9 and `LogDamageIT` in 5b45a6bf

An independent model reviewer read both changes, the code and one worker log, and ran no test.

- **As strict: `SlowReseedTest`.** The injector polled every millisecond and could miss a shorter transaction. It now runs after each change of the changelog. Timeouts, delays and assertions are unchanged, and a missed injection still fails the assertion on elapsed time.
- **As strict: `LogDamageIT#rebuildsFromALogThatLostCommits`.** The old test was wrong to require `REBUILD`: if a copy catches up before its placement, `Task.advanceFollowing` calls `finishRebuild`, which clears the rebuild reason, so the verdict is `REUSE`. In the log, the worker joins with 0 local copies and reuses commits 7 and 6, with their original hashes, not the lost commits 12 and 10. The standby phase is not logged, so it is inferred. The new test requires that no manifest exists before the only worker starts, so either accepted reason implies a rebuild. `REUSE` of an empty state still fails, and the result checks are unchanged.

## From c50d6b82 to 7437363d

An independent model reviewer read these changes, and ran none of the old tests.

**Weaker, and restored since.** The reviewer has not read the restorations.

- `ReplayHazardsTest` was deleted with its case of a negative timestamp whose ID recurs. `ReplayComparisonTest` now has that case inside the window, where the replay matches, and after it, where the task halts.
- 51bd3f92: after seed 427 failed, the simulated operator confirmed `--results-match` without a check. In that seed, the task's position was 766 and its results ended at 765, with a transaction marker in between. The mirror had a further payment, no markers and no changelog, so the command could not exclude that this payment had offset 765 and had lost its result. The refusal is right, and about 1 in 80 mirror seeds reaches it. The operator now confirms only if the position is past the last result, the mirror has a further record, and the refusal names those two offsets. A lookup of that payment's ID in the state could avoid most such refusals, but not those for a duplicate; it was not tried.
- `ChaosIT`: after one long hang, no later round required held records to recover unattended. 954d7d2d permits a retry only in a round with an abandoned call.
- `OrdersModel` accepted a buffered sale's time without an upper bound. Each line's time must now be one that some task has reached (`ReachedTimes`). A stage's time that is 1 ms too high fails it.
- `SlowReseedTest` had lost its case of 90 s, an expected failure, with the fix. It is back and passes, because the simulated command now has its own transaction timeout. That the real command requests this timeout is what `LargeReseedIT` asserts.

**As strict, or justified:** 2abb8f27, 621cb2a3, `RestoreIT`, the successors of `ReplayRefusalTest`, `LateRequestIT`, `PartitionChecker`, the tests that lost `@KnownBug`, and the mutations.

## From 6091e0f1 to 944f02eb

An independent model reviewer read every change to an existing test, checker, simulated component, model and mutation, and ran the experiments below. It did not run the mutation suite or Spin. Nobody has reviewed its own changes: `ClockCorrection`, `ExportIT.readResults` and the state flag's route.

**Weaker, and partly restored: `SimulatedLog`'s state flag.** Its requests were given neither latency nor faults because tests failed with them, so no simulation covered a concurrent first start or a failed write. `StateFlagRequestTest` now covers both. It fails without `FirstStartCheck`'s second read of the control topic, and without `StateFlagWriter`'s retry. The other simulations still have no latency there. With it, seeds 1 to 150 pass, and these tests fail:

| Test | Cause |
| --- | --- |
| `RunbookTest`, on its author's schedule | A [starved acquisition](starved-acquisition.md), which is fixed |
| `ChangelogRepairTest#snapshotThatIsTruncatedInTurnIsWrittenAgain` | The test deletes below offset 1487 while the standby is at 1484, so the wipe is right. It should wait for the standby |
| `TornTransactionTest#delayedMarkerInAnExclusiveOutputHaltsTheTask` | The marker meets a transaction without results. Nothing halts, and the results are exact. It should select its transaction |
| `TransferTest#transfersSlowDownWhileEitherSideHasABacklog` | The transfers end before the test adds its backlog at 18.5 s |
| `ManyTasksTest`, seed 410004 | `PlacementSettles`. Two graceful stops of 91 tasks on slow disks end 135 s after the faults. The moves that follow advance throughout, and end 8 s before the timeout, of the 15 s that must be stable |

None shows a wrong result. Latency is not the default, because the last test would need a longer timeout or faster moves. These tests can fail after any change that shifts the schedule.

**Weaker, and restored.**

- `ClockCorrection` compared the producer's latest time with the task's, so a backlog of an hour of event time counted as a gap, and could hide a false `CLOCK_DISAGREEMENT`. An input's next record must now be that far ahead. Seed 500000736 on ce286b94 still passes. If `TimeJumpCheck` permits slow workers no advance, 15 of 30 seeds fail.
- `ExportIT.readResults` had always returned at the expected count, so `hasSize` could miss a duplicate. It now reads to the last stable offsets.

**Looser, justified, and still able to fail.**

- `OrdersModel` also accepts the times of bad orders, of scheduled timers and of first unprocessed records. With a stage's time 1 ms too high, 15 of seeds 1 to 40 fail, each at this check. It is stricter than on 6091e0f1, which had no upper bound.
- `PlacementChanges` exempts only the renewal of a session that the simulated broker has put at its epoch limit. `InvariantTest` shows that another renewal counts.
- `RunbookEndsTheHalt` accepts one more note, only as the suffix of an existing halt.
- `SharedOutputLossTest` also ends its wait when the owner stops. Without the check of `minOffset`, `ownerKeepsTheReceiptOfALostCommit` fails with repeated results.
- `RecoverProcess` has the real command's transaction timeout.

**The expectation changed with the product.** `ReplayComparisonTest` and `ExpiredTombstoneTest` require a refusal, then pass the operator's option and assert the same results or more exact ones. `UnknownInputIdTest` expects a halt where `MissingEvidenceTest` expected unattended results; the halt of a healthy application is a known issue (`RetainedInputTest`). `StageOrderLimitsTest` numbers records at their emission, because the order of two inputs is not that of the test's sends. `DiskIsolationTest` calls `startWipe`, as a task does.

**As strict, or stricter:** `Operator`, `StoreObserver`, `EventTimeWorkload`, the simulated second markers, `SimulatedWriter`, `ChaosIT`, `LostTopicsTest`, `RestoreIT`, `FileImportTest`, `CheckpointPolicyTest`, the tests that lost `@KnownBug` or only gained cases, both models, and the six mutations, in which only context or an argument changed.

**Up to 775da90d, read only, and as strict.** `MissingEvidenceTest` only extracts helpers. `LostTopicsIT` expects the flag's new value. `ResultAlignmentTest` fixes a clock offset that it had drawn at random, and keeps its assertions. `ReplayComparisonTest#lostImportHaltsUntilTheOperatorAcceptsTheState` also loses the disk and asserts the same halt; `LostImportRecoveryTest` has the case with the disk.

**From 775da90d to 0388333b,** an independent model tester found three looser checks, and judged that none hides a bug. In `StateFlagRequestTest`, a failed write now blocks a task without a commit, which another test covers. The simulated operator [repeats a command after a repair](operator-after-repair.md). The mutation `NO_OFFSET_CHECK` is gone, because the receipt model holds without that guard. The other changes are as strict or stricter.

## From b0689160 to c73a547b

Two independent model testers read these changes, and ran none of the old tests.

- **Looser: three former `@KnownBug` cases of `RestoreLimitsIT`.** They assert the new refusal and then take the way on, so only the refusal tests the fix. `--accept-provisional-results` still writes results before it compares them.
- **Looser: two cases each of `RestoreHistoryIT` and `RestoreExactnessIT`** pass that option. Their assertions are unchanged.
- **Looser: `models/check`** runs rotations with one election. The expected failure that it replaces had two.
- `LostClaimTest` shows an older release's barrier by a lost one, not by one of the older format.

The other changes are as strict or stricter, including those for the [surviving mutations](surviving-mutations.md).

## From cbc23a6b to 34bc00eb

An independent model reviewer read the changes to the oracle, invariants, simulated operator and existing tests after cda71dce. Of the earlier ones it read most of those that their authors had listed. It ran no campaign, mutation or integration test, and replayed none of the seeds behind a change. Nobody has reviewed its own changes below.

**Hid a bug.** `Assumptions` ignored the output's results after any damage to an input, although the documented assumption only needs those results. A first start after the loss of all state was admitted if their input records had expired, so totals restarted at 0. A refusal is a safe default, so this is no valid assumption. It is [fixed](second-application.md#results-whose-input-is-gone), except beside another application, and the exemption is deleted.

**Needlessly loose, and narrowed.** `DamageSimulationTest` still passes.

| Change | What it let pass | Now |
| --- | --- | --- |
| `ResultOracle.followsPresentState` | A fork's second result of a processed payment, after an accepted *loss* of any input in that commit | A result whose inputs are all in the state needs an accepted repeat |
| The exclusion for shared outputs | Any repeat in any task | Only those of the task that lost commits. It is still wider than its row: it does not ask whether a disk or the group has them. One campaign's log had it once |
| `DamageRun`'s permitted refusals | That of an unfinished cut-over after any damage, and any with one task after `ADD_PARTITION`, which then does nothing | They need a deleted input, or several tasks |
| `GrowthSimulationTest`, a third of its seeds | The simulated operator crashed in a repeated cut-over of a grown input | Fixed, and the 24 damage seeds are back. The other cut seeds pass |
| `StageOrphanTest`, another workload | Lost commits before an ordered stage | It runs both |

**Looser, for a valid reason.**

- The operator accepts a differing replay after lost input, abandons unfinished imports, and restarts a stuck coordinator. The oracle still excuses only printed losses. The stuck fence is no longer a failure although it still needs an operator, so the conditions for progress now name it.
- `HaltNamesTheDamage`, `HaltsOnlyOnDamage`, `IntactDiskIsNotRebuilt`, `OwnerRewritesChangelog` and the extra recovery permit further halts or rebuilds, each only after damage.
- A window that closed without input needs any accepted repeat of its task. After damage, `OrdersModel` and `OperatorTime` do not check the order of sales, and accept a handler's time.
- A run with a cut-over always has the result format, as the command does. So no damage run has a library job with a `HELD` input.
- `PeakFailureTest` changed its faults and went from twice to three times the steady wait while it was being written. It does not show the target of twice.
- `InputGrowthIT` and `UnreachableBrokerIT` limit only the load's producer to one request in flight. `SlowWorkerTest` permits 2 s for each stall report. `TruncationDelayTest` omits timestamps that pin the rebuild start.

**As strict.** `StuckTransactionTest` and `TornTransactionTest`'s burst changed their timing to reach the same state, which their assertions require. `CommitCycleTest`'s load follows a threshold that rose from 15 to 25 ms. `StageBacklogTest` expects the documented time of a handler's record. Also `TornShares`, `History`, `TaskChecker`, the tests that only gained `uses`, and the refreshed mutations. `ChangelogSufficesForRebuild` is stricter.

**Up to b8208ee2.** The failover tests accept the loss that doubts the mirror's producer IDs, and `ResultAlignmentTest` passes `--results-match` after a new refusal. Both follow a more cautious product, and still require exact results. But no seeded failover uses `--mirror-first`, and `FailoverRun` avoids a resend as a producer's first record. That resend loses its `duplicate` result with the option. It looks like a mirror with a new producer ID, yet it is no valid assumption: printing the loss is a safe default, and the input's end offsets when the mirror stops would decide it. It is [fixed](region-failover.md#a-resend-under---mirror-first), and seeded failovers whose producers have waited now use the option.

## Two tests that depended on the simulation's timing

- `ExpiredTombstoneTest.firstLoadCausesNoHalt` loaded a store with two inputs under a retention of zero. It passed only if one fetch returned all records; otherwise it met the known halt of a shared store's long first load. It is now two tests that hold for any fetch sizes.
- `ResultAlignmentTest.mirrorWhoseInputLacksPaymentsWithResultsNeedsAStateThatHasThem` expected a refusal that occurs only if a transaction marker ends the input. It now expects the refusal in that case, and an exact recovery without an acceptance in the other.

## From 47ff0e59 (0.3.0) to bc0dfcc3

An independent model reviewer listed the test methods of both commits (1,617 and 2,111 names), and traced each that is gone to its
commit and successor. It also read the differences of the simulation's driver, operator, history and invariants, of the harness's
checker, and of the fault tests that lost the most lines. Of the renamed tests of stages it compared a sample.

**Lost, and restored.** 223fac40 deleted `UnlabeledRunsTest` with the writers of level 1, but stored runs of version 1 still open,
and no other test had enough entries for the background scan. `StoredDataUpgradeIT#largeCopyOfVersion1RunsAfterTheBackgroundScanOfItsRuns`
lets 0.1.0 write them. It fails without the end condition in `Follower.pollAudit` that the old test covered.

| Removed | Verdict |
| --- | --- |
| `LogDamage`, `RunbookTest`, `RunbookEndsTheHalt` | Replaced. `checkpointsMakeTheDamageRecoverable` runs each kind and the pairs with three seeds, and permits one recovery, as before; one more only for a task whose results "can have been lost". The oracle judges results where the old run required a halt |
| `Operator`'s steps for each kind | Stricter: it no longer knows the damage. It accepts every plan, and the oracle excuses only printed losses |
| `History`'s checks of the parent and of the result count | Unchanged on an intact log. After damage, `ResultOracle` and the final rebuild decide |
| 12 cases of `RestoreExactnessIT`, `RestoreHistoryIT` and `RestoreReplayIT` | `RestoreSimulationTest` has each with the same assertions. They no longer meet a real broker or the option parser; the other cases of those classes do |
| `RollingUpgradeIT` from 0.1.0 and 0.2.0, and 25 or so cases of levels 1 and 2 | The feature is gone. The same steps run from 0.3.0, and `StoredDataUpgradeIT` opens both older releases' data under load |
| `Level1RecoveryTest` | Its cases are `Level1ReseedTest` and `LevelRestorationTest` |
| `RetainedInputTest` | `UnknownInputIdTest` has both cases, from a fixture |
| `SkippedMarkerIT`'s lost batch, `TornTransactionTest`'s abort marker | Expected failures. `LostOutputIT` and the renamed case require a halt, and then exact results |
| `TornTransactionTest`'s delayed markers and older releases, four expected failures | Such brokers and releases are refused (`UnsafeClusterIT`, `FeatureLevelTest`) |
| `TornTransactionTest#deletedMarkerHaltsNothing` | Looser by design: a deleted marker of an unaudited transaction now halts. `secondMarkerThatOutlivesTheFirstHaltsNothing` keeps the case with evidence |
| Expected failures of `HeapDamageTest`, `DelayedTaskTest` and `MissingEvidenceTest` | They became assumptions. The first two have no test now |
| `TableFeedsStageTest#factoryOfTheSourceCanRequireARow`, and two cases of `StageSourceDepthTest` | The behavior changed. The changelog names the first; the successors of the others assert exact results |
| `OverloadDetectorTest` | The class is gone |
| `PartitionChecker` | `TaskChecker` has all its tests. For a task with several partitions of one input it takes their order from the results, so `attest check` does not check that merge |

## From bc0dfcc3 to the release of 0.4.0

The same reviewer read each change that its author named, and replayed none of the seeds behind them.

| Change | Verdict |
| --- | --- |
| `RegionFailoverTest`, `FailoverRun`, `FirstStartAdmissionTest`, `ExpiredTombstoneTest`, `FirstTableLoadTest`, `StandbyAheadTest` | Stricter, or a new refusal or printed loss with the same exact results |
| `TransferTest`'s slow transfer, two cases of `ResultAlignmentTest`, and `RegionFailoverTest`'s missing import | As strict. Their set-up no longer depends on a random moment or record. The remedy that one of them asserted by chance is now asserted in the case without an earlier state |
| The history selects a commit's input by topic ID and leader epoch; a repair's records and an adopted snapshot get their real commits | Stricter: the oracle had used the wrong records |
| The orders model accepts a promised handler time, and a torn sale whose marker was restored | Looser, only after damage. A sale of an ordinary abort still fails |
| The oracle excuses a replay's other totals, and the order of an unrepaired tear's results | Looser, only after an accepted loss of input. Each result is still checked at its own commit |
| The oracle requires a mirrored record only through its copy | Looser: a mirror can lose an unread tail, as any input can |
| The timeout of a damage run grows by each task's largest transfer at the rate limit | Looser, but repeated transfers still fail |
| The operator repeats imports or corrects fast clocks | Looser, only after the product has advised it or reported the stall |
| The exclusion for shared outputs, which had never applied | It was wider than its assumption. After this review it also requires that no disk or consumer group has the commits, and that no changelog was trimmed or deleted. It still ignores the write receipt, and also applies after a halt that the control topic has lost |

## After 0.4.0

A model reviewer who wrote none of the changes read every test, oracle and mutation that lost a line up to 4789f19e, and replayed none of the campaigns' seeds.

| Change | Verdict |
| --- | --- |
| `InputFormatTest`'s comparison with the checker ran only with `unusual-json` on | Looser: nothing compared the rules that a task of 0.4.0 replays. Restored, it runs in both modes |
| `RecoveryPlanTest`'s damaged copy ran its first command without crashes | Looser. Restored: both runs crash, and either can print the loss |
| `TransferTest`'s stopping owner has four tasks instead of two | Looser in its load, after a failure with its own seed. The assertions are the same. It avoids a real limit: a chunk that needs over 30 s counts as no progress, so the owner stops during that transfer |
| `TransferTest`'s backlog and firewall, `ChangelogRepairTest`, `SnapshotTest` | As strict. [Their timing follows the run](flaky-tests.md), and each asserts that its fault happened |
| `QueryIT` repeats the cut | As strict: an old total fails every round, and one round must give 503 |
| `RegionFailoverTest` accepts a longer window | A changed promise. `StateContextTest` has the refusal of a shorter one, in a restore and a failover |
| The checker's parser has a rule for Base64 amounts, and one for unusual JSON | New rules of the product, written independently of its parser. Every result is still compared |
| Random jobs set a drawn delay of 0 explicitly | As strict: they keep their former delay instead of the new default |
| The exclusion for shared outputs is gone | Stricter |
| `LogObserver` attributes a repair's commit to the worker that claimed it | No exclusion. It applies only after damage, to a transaction whose index names the repair |
| `ProfilingDeferralTest` is deleted | With its feature |
| `UndetectedSlowWorkerTest`, `SnapshotRestoreTest`, the upgrade tests | Stricter, or the same for the next feature level |
| `KStreamTest`, `PartitioningTest`, `ResponseHandlerTest`, `RestrictedProcessTest`, `StoreFailureTest`, `LauncherTest`, `StuckTransactionTest`, `OrderChangeTest` and the fixtures | As strict |
| The mutations | Each removes the same rule. Those that were rewritten were run, and are caught: `change-closed-window`, `erasure-repeat`, `erasure-replay`, `import-confirmation`, `leader-confirmation`, `lost-takeover`, `mirror-writers`, `stage-orphans`, `start-lookback`, `time-floor-end-offset` |

The reviewer also removed 20 fixes whose tests nobody had seen fail. The tests of 18 failed. No test noticed that `attest get` answered during a restore again, or that a changed job got no snapshot; `ExportSourceIT` and `SnapshotAfterChangeTest` now do.

## The work on scale

A model reviewer who wrote none of the changes read every test, oracle and mutation that changed from 4789f19e to e0883486.

| Change | Verdict |
| --- | --- |
| `TableDowntimeTest`'s reload expected a printed loss instead of the other processor's entry | Looser, and no fix: a processor may write to that store, and no command ends the halt and keeps its entries. Restored as a known bug, beside the test of the printed loss |
| `build` refuses a `merge` whose topic gets its `to` later | It breaks a documented program, also with murmur2. Kept: the job cannot know its producers' hash, any other gives wrong results without a halt, and the refusal precedes the start and names the remedy. The changelog has the upgrade step, and the manual now has the rule |
| `ModelCluster` lets a stopping worker get a task, and revokes a degraded worker's claims | A changed rule. That worker needs a caught-up copy and running tasks, and a healthy owner that runs the task must have stopped earlier. It also gets tasks whose owner still replays |
| `StateCoverageTest` first processes a payment | As strict: it asserts the same exact range. The failing schedule was not replayed |
| `PipelineWorkload` attributes a combiner's late records to their input's task | Stricter: the oracle had used the wrong task. Every output is still compared once |
| `TransferTest`'s stopping owner is two tests | The old one has the same load and assertions |
| `ModelWorker`, `UnreachableBrokerTest` | The same limits. The counter now includes failed probes, and a model worker exits at its timeout. The model supplies the brokers' statuses, so only tests on real brokers check those |
| `IncompleteEvidenceTest`, `RegionFailoverTest`, `PlannerTest`, `UnreplicatedCoordinatorIT`, `SimulationTest` | Stricter, or further cases |
| `ResultAttributionTest`, `RestoreSimulationTest`, `JobChangeLimitsTest`, `StateContextTest`, `WireFormatTest`, the tests of commits and checkpoints | As strict |
| The mutations | Each removes the same rule. `isolation-probe`, `rotation-commit` and `sweep-through-buffer` were run, and are caught |

The reviewer also read the product's changes, and found one defect: the fence's epoch lookup shared a connection with the marker repair, and could wait behind it. It now has its own; no test shows that delay. [Separate transactions](slow-broker.md) had been simulated only for payments on an intact log, so a scratch run added slow partitions to other scenarios. No seed failed:

| Scenario | Seeds | With separate commits |
| --- | --- | --- |
| Stages and event time | 43 | 30 |
| Damage to the transaction log, including tears | 171 | 78 |
| Any damage | 123 | 53 |
