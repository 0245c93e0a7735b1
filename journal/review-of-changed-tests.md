# Review of the tests that changed with the final check and the generators

By a model reviewer who wrote none of the code. All verdicts come from reading, except the two marked "run", which are simulations.

## Weaker

| Test or model | Verdict |
| --- | --- |
| `ClockCorrection` | Weaker than the new stall requires. With a `clock-lead`, it excuses every stall an hour after the first timestamp, also on live input. The limit should follow the workers' clock plus the lead |
| `StaleBroker` | Milder than the real reader. A cursor leaves after 5 s, which is the best case: the reader can take 5 to 10 s, and more above 500 partitions. The five silent stalls that this ended can be real, and need a known issue |
| `LifeLosses` (de62b446) | Widened after a failing campaign. Six phrases excuse a whole task without a reason in the run; two of them had excused nothing, and one had needed two failovers. An input that is added again after a failover is avoided without a stated cause |
| `PaymentsLifeModel` | A late expiry beside any import excuses every earlier ID without a time limit. The acceptance after a longer window (8a176475) excuses no result, and is sound |
| `RestoreSimulationTest#repeatedImportThatProlongsAWindowNeedsAnAcceptance` | It replaces a known bug, and asserts the wrong result after a printed loss. The bug is open |
| `DamageRun`, permitted refusals | Stricter about missing disks. Weaker with one task and added partitions, where no refusal was permitted. The word "partitions" also matches other refusals |
| `JobVersionSimulationTest` | Stricter in steps, order, canaries and rollbacks. Weaker in three ways: results with unknown keys pass, lookups during their own deployment are unchecked, and grace periods end at 15 s instead of 45 s |
| `ResultAttributionTest#stopUnderLoadAuditsEveryOffset` (7eca3aac) | More rounds and closer stops, but it has lost the case of one worker |
| The profile `large` (9c848cc4) | No assertion has changed, but CI no longer runs the real-process tests of restores from exports, log damage and failed records, whose code has changed. More forks and C1-only commands change the timing of the others |
| `KafkaStreamsComparisonTest` | Narrower, with a reason: the joins now differ from Kafka Streams on purpose. Disordered table joins have only `PipelineModel` as a reference, which changed with the product |
| `FirstStartLookupTest` | The same bound, but 128 tasks instead of 12, since the fix begins there. It ends before the second rank starts, so it shows the ranking and not the start of 1,000 workers |

## As strict, or stricter

| Test or model | Verdict |
| --- | --- |
| `Acceptances`, `Deviation`, `PrintedLosses`, `ResultOracle` | Stricter: each excuse is a subset of the former one |
| `Assumptions` | Stricter about disks. It still excludes an output whose records have only expired, although that start is now refused |
| `Operator`, `CommandRunner` | As strict. The added `repin` on a mirror is what the refusal advises |
| `DamageProfile`, `Campaign`, `FaultSchedule`, `SimulatedHardware`, `ProcessObserver` | Additions. The defaults keep their draws |
| `WorkerProcess` | As strict: a refused worker fails the run unless the workload accepts it, which none does by default |
| `Scenario.drawForRegions`, `FailoverRun`, `Region`, `RegionTestBase`, `SimulatedMirror`, `ChangingJobRun`, `VersionedRegion`, `GrownRestoreTest`, `StuckTransactionTest`, `SimulatedJob`, `MigrationFixture`, `LocalCopyTestBase` | Moved or extended. The mean gap between faults rose from 1 to 700 ms, in a scenario without faults of its own |
| `RestoreSimulationTest#replayAfterImport` | The waiver of `LATE_EXPIRY` is sound: its callers still compare exact results |
| `MissingEvidenceTest#noEntryExpiresEarlyAfterAFastFirstTimestamp` | A valid replacement: it asserts the promise itself, and that the task continues |
| `PipelineModel`, `PipelineApplication` | They follow the new joins and partition times. The model includes the known issue beyond the maximum delay |
| `ResultAttributionTest#stopOfAllWorkersAuditsEveryResult` | Its outage now ends after 200 ms. That is acceptable, because the former case stays a known bug |
| `LostClaimTest` | As strict about results. After a lost commit it requires a halt instead of a further result, which is right |
| `StateContextTest`, `RetentionTest`, `Level3PlanTest`, `MirroredContentTest`, `FirstTableLoadTest`, `InputFormatTest`, `TableJoinTimeTest`, `SourcePartitionsTest`, `StatusWithoutHeartbeatsIT` | The former known bugs are ordinary tests, or became a refusal or a printed loss with a test. Narrower known bugs remain |
| `ErasurePositionTest`, `TornTransactionTest`, `PreflightIT`, `PluginSettingsTest`, `FailedRecordTest`, `JobChangeLimitsTest`, `UnauthenticatedHandshakeTest`, `StartPositionTest`, `RepeatedFailureTest` | Stricter, or only without their mark |
| `IncompleteEvidenceTest`, `FailoverErasureTest#interruptedCommandsKeepThePosition` | As strict: an exact range and exact changelogs |
| `RecoveryActionsTest` | As strict: only the choice of its fixture has changed |
| `SecuredBrokerIT`, `RestoreStateTest` | As strict, with a changed signature and a changed column |
| `MixedLayoutTest`, `StageBacklogTest`, `StageWritersTest` | The same assertions. They now declare `uses`, as a new refusal demands |
| f9185f3c, f602a0e6 | Only added tests |
| 90a01e68 | An added test, and helpers with the same timing |
| be578529 | Only removes a mark |

## Removed known issues that are not fixed

- The late expiry after a repeated import is only printed, and the journal names a fix that was not built.
- Dead letters: during a series, outages of 1 s and 3 s that are 3.5 s apart divert 500 of 500 valid records. With the first alone, none is (run).
- Erasures: an ambiguous position, and a cut-over at level 4, on a copy or without the old control topic, are only printed.
- A fast first timestamp stays open for tasks that began with 0.4.0.
- The first start of 1,000 workers was not measured.

The reviewer agrees that a table's reload cannot undo an erasure. The other removed rows have a change in the product and a test.

## Protocol, formats and new halts

- The search for a lost successor's results changes the commit step, and has a Spin model, which assumes that the search finds them. Finishing an acquisition during a stop equals a late read of the placement, which the models leave out. Ending an idle transaction is the existing timer's action.
- The final audit does not check at its append that no successor has claimed the task. The journal calls such a checkpoint unsafe.
- 2b0848c3 can read the level 4 records that were compared with its decoders: stored erasures, takeovers, start positions, lookbacks, halt details, group metadata and the backup's task property. No mixed run was made.
- A healthy job meets one new halt: a custom partitioner that pins a rare key, at that key's first record (run).

## The remaining false halts

- **A foreign record that has expired, or whose producer is forgotten.** Agreed: with the evidence that attest stores, a lost commit looks the same, and a halt is the only safe action. This does not show that no further evidence could decide the retained record.
- **A successor that stops before its audit.** The halt is the only safe action once the output has expired. But the missing audit comes from a chosen limit of 2 s, which applies to any slow acquisition, so the case is not undecidable.

## After the review, up to eb438d09

This section replaces the verdicts above where they differ. The reviewer read these changes, and ran none.

| Test or model | Verdict |
| --- | --- |
| `ClockCorrection` | Now follows the slowest clock plus the lead. It permits the one new stall, and is accepted |
| `StaleBroker` | Still 5 s in the campaigns. The longer silent wait is now a known issue with a test |
| `DamageRun`, `Assumptions` | Now stricter than at 0e3b15c5 |
| `Acceptances` | Rewritten with the same results |
| `VersionOracle` | Checks unknown keys and every lookup again. Grace periods still end at 15 s |
| `ResultAttributionTest#stopUnderLoadAuditsEveryOffset` | Has its former cases again |
| `RestoreSimulationTest#repeatedImportProlongsNoWindow` | A known bug again, with its former assertion |
| `LifeLosses`, `LifeSimulationTest` | Each loss of a whole task now needs a reason in the run, and the test bounds such ends. One such loss and four warnings without effect are new |
| `PaymentsLifeModel` | The late expiry is bounded. Wider in one place: a printed loss now excuses any named retry in a task with imported IDs, instead of only those IDs |
| `CounterLifeModel` | Wider, with a reason: an excuse returns if a mirror lacks the result that had ended it |
| `LifeOperator` | Wider: it takes a way on after any `IllegalStateException` of a restore, not only after a refusal, and skips mirrored results after `recover` too |
| `PipelineModel` | Follows the product's new rule for a row's time, and asks the product whether stages are ordered, so it is less independent |
| `RepeatedFailureTest`, `FailedRecordTest`, `BadRecordSeriesTest` | The change of dead letters is withdrawn with its tests. Both known issues are back |
| `HandlerDelaysTest` | Only a signature has changed |
| The profile `large` | Unchanged |

The erasures that are only printed have a row. The halt at a pinned key now spares applications that began below level 5, and is a known issue for new ones.

## From 7628771e to 9657d5c1

A model reviewer who wrote none of these changes read them. It ran only the nine former seeds of `LifeSimulationTest`, which pass on 9ba3a1a6.

| Test or model | Verdict |
| --- | --- |
| `History`, `TornShares` | Corrects a real error: a later fetch cannot be the input of a torn commit |
| `ProcessObserver` | Corrects a real error: it missed an identity record that was stored, but not acknowledged |
| `LifeDeployments`, `JobVersionSimulation` | Correct real errors of the generators: a pending stop made a second canary, and a deployment counted as ended before its inputs were agreed. The oracles are unchanged |
| `JobFeatures` | As strict. Grace periods reach 45 s |
| `Operator` | As strict. It follows the advice of two refusals, and the oracle excuses only what those plans print |
| `LifeOperator` | Stricter in two rules. It also repeats a command whose barrier got no reply |
| `PaymentsLifeModel`, `LifeTopicLosses`, `LostDecisionTest`, `LevelRestorationTest`, `RestoreSimulationTest`, `RewiredStepsTest` | Stricter |
| `ResultOracle`, `HandlerDelaysTest`, `SourcePartitionsTest`, `LostTakeoverTest`, `RestoreStateTest`, `VersionedRegion` | As strict |
| `AddedStepsTest`, `JobVersionSimulationTest`, `StateContextTest`, `PartitionOrderCheckTest` | Former known bugs pass with their assertions |
| `MirroredContentTest`, `MigrationSimulationTest`, `StageDrainOrderTest`, `SimulatedMirror` | As strict. One case expects the plan of a later fix, and the test of a reverted fix is a known bug with its assertion |
| `LifeSimulationTest` | Had lost both known bugs and their rows. The rows are back, with new seeds for wrong results. For refusals, only directed tests remain |
| `RunningWorkerCheckTest`, `LifeModel` | Were weaker, and are restored: a known bug was removed without a fix, and one erased key excused its whole task |
| `Acceptances`, `ClockCorrection` | Their changes corrected real errors of the oracle, but were withdrawn. Three seeds that passed with them are open |

No test remains weaker. The reviewer found no new wrong result in plain use. These points are open:

- **New halts and refusals.** A misrouted payment in a lookback halts its task, also in an application of 0.4.0 that is upgraded within it. `build()` refuses a job of 0.4.0 whose merge gains a stage that closes a cycle. Both have a documented way on. Known issues list three further costs of these fixes: a refused stage that moves no key, the wait behind an idle global table, and a needless plan after a failover from an empty snapshot.
- **Formats.** The commit field 41 and the attribute `unverified-partitioner` are also written at level 4. Both are optional. The reviewer made no mixed run.
- **Protocol.** The check for a successor before a checkpoint, and the empty commit after a rotation, [have no Spin model](checkpoint-of-a-former-owner.md#the-models).

The reviewer suspected [a wrong total after a lost import](repeated-result-after-a-lost-import.md). A test confirmed it, and that change was reverted.

## From 9657d5c1 to 048cc357

A model reviewer who wrote none of these changes read them, and ran none. It also read 152b8f04, 4e505441 and 27da35af again, and agrees with their verdicts above.

| Test or model | Verdict |
| --- | --- |
| `ManyTasksIT#smallHeapHoldsAllTasks` (7304a847) | Weaker: a known bug with 200 MB instead of a test with 400 MB. It expects only an `OutOfMemoryError`, so the repeated fencing at 400 MB has a row, but no test |
| `StateContextTest#restoreExitsAtAnUnpublishedHalt` (aab3df0f) | As strict: the same assertion. One simulated worker in four has a clock that is 60 days slow, where a jump of stream time by 30 days is meant to wait |
| `MirroredContentTest#emptySnapshotDoesNotFitAMirrorThatHasBegunLater` (152b8f04) | As strict: each case requires exactly one loss. All five now use `--mirror-first`, so none runs without it |
| `Operator` (27da35af) | Reverted in cbc798ad, and as strict as before: a false refusal for an unread handover fails the run again. So does the valid refusal of seed 33000274 with `--snapshots` |
| `ResultAttributionTest` (aa0dd90e) | Only an added known bug |

The reviewer found no bug in `ProducerWriter` (85316444) or in the drain (cd85caf6). `RunningWorkerProbe` (8ce89e65) assumes that one process at a time has a directory ID. A copy of a state directory has the same ID, so the exit of a worker on the copy hides a paused original from a reset, whose claim used to refuse it. That was not reproduced.

## From 70019e27 to d296402e

A model reviewer who wrote none of these changes read them, and ran none.

| Test | Verdict |
| --- | --- |
| `ResultAlignmentTest#secondMirrorWhoseFormerResultsHaveExpiredNeedsNoOption` | The same assertions, with an explicit precondition. If the oldest retained result is late, `findCoverage` returns `UNKNOWN` by design, and the plan asks for `--results-match`. That refusal is safe, but needless here. The reviewer found no test of that advice, and no known issue for it |
| `SlowDiskStandbyTest#smallFilesOfATransferShareBackgroundJobs` | As strict. The precondition fell from over 10 responses to over 8, but the limit is unchanged, and with paused jobs any wait for a write job exceeds it. Without 3ad58388, its author measured 5,388 ms against the limit of 2,000 ms |
| `LifeSimulationTest#severalRecoveriesGiveNoWrongResult` | The same assertion, with the five seeds of the last campaign. The nine former seeds no longer run, and were not traced, so they do not count as fixed. The journal keeps them |
