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
| A replay under a longer window differed. After its acceptance, an opening balance was refused | It took a reused ID for a duplicate | A failover imports those results instead, as it does for an input with added partitions | `MirroredContentTest.mirroredResultRenewsAnIdThatIsPresent` |
| After a lost import and a longer window, the repeated import gave a total that lacked one payment | The lower count and the present ID made a reuse look like a repeated result | After a lost import, a result is no repeat if its ID has an earlier time | `MirroredContentTest.reusedIdCountsAfterALostImportUnderALongerWindow` |
| A failover took the snapshot of a former changelog, and undid an erasure | A repin without access to the store had lost the predecessors. The snapshots' times, from wrong clocks, then ordered the changelogs | The stored contexts add to the predecessors in the manifests | `StateContextTest.storedChangelogKeepsThePredecessorsThatItsManifestsHaveLost` |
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
- A failover under a longer window writes all results since the snapshot to the import topic, which is slower than a replay.
- A mirror with replaced timestamps costs one more read of the results since the snapshot.
- `PendingHistory` is an optional field, which 0.4.0 ignores.

## What remains

A failover from a snapshot that precedes an input's start position processes the records before it, and prints that. An erasure that has found no entry leaves no tombstone, so its subject's records are among them. The plan now says so.

No fix was built. Locating the start needs the tails of the records before it, which the stored context lacks. A tombstone in every task would cost one object for each task and erasure, for a state that lasts only until the snapshot after the deployment.
