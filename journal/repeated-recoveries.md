# Repeated recoveries gave wrong results, or had no way on

**Found by** the [generator of an application's life](life-generator.md), in its third campaign of 20,000 seeds.

**Wrong guess.** One common cause was expected: a changelog without a snapshot. Most cases need one, but only because the next command then begins at an older state. The causes were separate.

## Wrong results

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A second region got a longer window and lost its topics. Workers with the former window were admitted, and accepted a retry | Of equally long histories, the one with more start positions won. A failover drops those, so the first region's windows won too | The windows come from the latest changelog, and the starts from the history that has most | `StateContextTest.longerWindowOfARegionWithoutSnapshotsOutranksTheContextWithAStartPosition` |
| A store that was dropped and added again had its former entries | Only some tasks had a snapshot in the second region. A failover of the others took the history for adopted | It adopts the history unless another task has a state | `StateContextTest.failoverOfSomeTasksAdoptsTheHistory` |
| An erasure was undone, or a failover found no snapshot of a task | `recover` recorded the former changelog only if a worker had named a store in the new control topic | It also does so before any worker has joined. A stored context inherits the predecessors of its predecessors | `StateContextTest.failoverRepeatsAnErasureAfterARecoveryBeforeAnyWorkerHasJoined` and `failoverFindsAnErasureAfterTwoRecoveriesThatCannotReadTheStore` |
| A start position was resolved again after a reseed from an older disk and a lost control topic | Only the control topic and the store had the history after that disk's commit | An operator's commit has it as `PendingHistory`, until a worker commits | `StateContextTest.startPositionSurvivesALostControlTopicDirectlyAfterARecovery` |
| After two failovers, a replay differed, and a total had the amount of a retry | A result whose payment was not mirrored was paired with that retry, as if the mirror had replaced its timestamp | The first such record is paired only if no result has its timestamp | `MirroredContentTest.retryIsNotReplayedInPlaceOfAnUnmirroredPayment` |
| A failover took the snapshot of a former changelog, and undid an erasure | A repin without access to the store had lost the predecessors. The snapshots' times, from wrong clocks, then ordered the changelogs | The stored contexts add to the predecessors in the manifests. That did not fix the seed, whose store had refused the context, so the timelines of the snapshots now outrank their times | `StateContextTest.storedChangelogKeepsThePredecessorsThatItsManifestsHaveLost` and `timelinesOrderTwoChangelogsWhoseSnapshotTimesAreWrong` |
| A second failover repeated an erasure after the records of the region in between | The first mirror had ended before the erasure's tail, so every mirrored record seemed to precede it | If another region has repeated the erasure, the first record after its stream time ends the search | `StateContextTest.secondFailoverKeepsAnErasureBeforeTheRecordsOfTheRegionInBetween` |

## Refusals and needless losses

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A second region without snapshots lost its changelog under running workers, and every restore was refused | A worker had committed to the new topic, so the task seemed to have run there | A failover deletes this cluster's commits of a halted task if they cannot rebuild it | `StateContextTest.failoverIsRepeatedAfterARunningWorkerHasCommittedToARecreatedChangelog` |
| After the same with a lost control topic, a restore in place offered only an empty state | For the same reason, the application seemed new | Such a task counts as one without a commit | `StateContextTest.restoreFindsTheSnapshotsAfterARunningWorkerHasCommittedToARecreatedChangelog` |
| "no worker has defined the application" | The failover began before the workers had restarted after the repin | It waits for their definition, for up to 90 s | `StateContextTest.failoverWaitsForTheWorkersThatARepinHasStopped` |
| A restore in place offered to repeat the results of a task whose snapshot preceded its first one | The same: only the workers name its output | The same wait | `MirroredContentTest.restoreInPlaceWaitsForTheWorkersThatARepinHasStopped` |
| A worker was refused because level 2 was held | It started between the hold and the restored level | The level precedes the hold. Level 3 alone was tried first, but a job with a start position needs level 4 | `LevelRestorationTest` |
| `recover` could not order two disks with equal positions | One had kept the commits that an earlier restore abandoned | A state of the last pinned changelog follows one of a replaced changelog | `StateContextTest.diskOfAReplacedChangelogPrecedesTheRestoredState` |

## Cost

- After a `recover` that precedes every worker, a job without a snapshot store also moves a late disk's copies to `set-aside/`, instead of halting them.
- A mirror with replaced timestamps costs one more read of the results since the snapshot.
- `PendingHistory` is an optional field, which 0.4.0 ignores.

## What remains

A failover from a snapshot that precedes an input's start position processes the records before it, and prints that. An erasure that has found no entry leaves no tombstone, so its subject's records are among them. The plan now says so.

No fix was built. Locating the start needs the tails of the records before it, which the stored context lacks. A tombstone in every task would cost one object for each task and erasure, for a state that lasts only until the snapshot after the deployment.

These halts and needless losses are open. No fix was built for them:

| Case | Cause | Evidence |
| --- | --- | --- |
| A replay around an imported opening balance differs, in about 1 of 2,000 lives | The order of that import is lost, so totals are not compared. But after an election in the input only totals can show other records, so they are compared anyway | `MirroredContentTest.restoreAcrossAnImportedBalanceAndAnElectionNeedsNoAcceptance` |
| An input that was added again is not located | A snapshot has no tail of an input that the job does not read | `StateContextTest.failoverLocatesAnInputThatWasAddedAgainAfterTheSnapshot` |
| After `recover`, a task waits for a cut-over | The only surviving disk had the task's copy from before the failover | `StateContextTest.taskRunsAfterARecoveryFromADiskThatPrecedesTheFailover`. Repeating the failover is a way on, which the generator does not take |
| A state from during a failover cannot reproduce the later results | Not traced | Seeds 215068, 218499 and 228295 |
| Single refusals and stalls | Not traced | Seeds 218318, 228089, 231376, 233537, 237245 and 239114 |
| A record before a cancelled start position has no result yet | Not traced. The model may check before the task has repeated its results | Seed 238938 |

Seeds below 220000 are those of 7628771e, and the others those of dd4685cc.

## A withdrawn fix

A failover's replay under a longer window takes a reused ID for a duplicate, and so differs. After its acceptance, an opening balance can be refused without a way on, as in seed 206587. The attempt imported all results instead, and its directed test passed. The next campaigns had as many refused balances, and new halts at mirrored results after erasures. Two seeds with a longer window had wrong totals. Nobody traced these to the change, but it had no net gain, so it was reverted. `MirroredContentTest.replayUnderALongerWindowAcceptsAReusedId` shows the halt.

A fix for [a reused ID after a lost import](repeated-result-after-a-lost-import.md) was reverted too.

## Campaigns

None has passed. The last row is the released code, with both reverts. The generator's excuses are narrower from 087648fe on, and other changes lie between the rows.

| Commit | Seeds | Failed | With a wrong result |
| --- | --- | --- | --- |
| 7628771e | 20,000 | 57 | 13 |
| dd4685cc | 20,000 | 31 | 6 |
| 6aaf49cb | 10,000 | 20 | 2 |
| e807e8d3 | The first 6,000, roughly | 17 | 6 |
| aa0dd90e | 20,000 | 26 | 5 |

The last three rows are not traced. The wrong results of the last are the seeds 260623, 260880, 262394, 265611 and 267411. Those of the two before it are 240633, 246689, 250379, 250930, 253462, 253978, 255935 and 256005. Some can be errors of the model, as 229503 was.
