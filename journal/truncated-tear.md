# A truncation deleted the evidence of a tear

**Found by** the simulation, which then injected [tears](torn-transaction.md) into only one in eight runs with a repartition topic.

**Cause.** A task truncated its partition of a repartition topic by its own position. Another task that was down still needed the marker and the aborted records there.

**Fix.** Before such a truncation, the worker checks the last transactions of every task's changelog, and waits while one is torn. The simulation tears transactions in all runs again.

**Test.** `TornRepartitionTest#truncationWaitsForTheRepairOfATaskThatIsDown`.

**Cost.** A worker with a repartition stage reads the end of every changelog partition, at most four times per truncation delay. A task with a tear or without a changelog leader defers the truncation for all.

## An output's retention deletes the marker

A tear needs a lost decision and a later, opposite one. The later coordinator sends its marker to every partition, and Kafka 4.2.2 appends it even after the first one. So if the changelog got the lost decision, it keeps both.

**Fix.** `TearCheck` reports two opposite markers with one producer epoch. If an output's marker is deleted, the task halts until `recover complete-transaction` has committed an index that supersedes the transaction. The changelog's outcome stands. If the first markers all agree, the acquisition commits that index itself, so an idle task does not halt later. `models/tear.pml` shows that it must first have found no earlier tear.

**Tests.** `TornTransactionTest#oppositeMarkersInTheChangelogHaltTheTaskAfterTheOutputHasExpired`, `#verifiedTransactionWithOppositeMarkersHaltsNoIdleTaskAfterTheOutputHasExpired`, `#abortedRepairWithOppositeMarkersHidesNoTear`, and `UnreplicatedCoordinatorIT#oppositeMarkersInTheChangelogOutlastTheRecordsOfTheOutput` on three brokers. The simulation now writes the second marker.

**Wrong guess.** The first version also halted a transaction without an index, as that of an older release. The simulation showed that a commit without outputs has none either.

**Cost.** No request. After a lost decision, one more transaction and claim. The halt also meets a transaction that was whole, if no worker has checked it within the retention.

**Open.** If only an output got the lost decision, nothing survives. Compare two histories, in each of which the owner dies during a commit, two elections follow, and the last coordinator aborts at the timeout. In the first, the middle coordinator has written a commit marker to the output. In the second it has written nothing, so the transaction is whole and the system healthy. After the retention:

| Evidence | In both histories |
| --- | --- |
| Changelog | The records, and one abort marker of the last coordinator |
| `__transaction_state` | The abort. The election has truncated any other decision |
| Consumer group | The previous commit's offsets, and any receipt, which precedes the decision |
| Disks | The previous commit |
| Output | No batch and no index of aborted transactions. `DescribeProducers` gives no outcome, and the last marker's coordinator epoch is equal |

The end offset of the first history's output is higher by one marker. Any other producer, or a repeated marker, gives the same offset in the second. So a rule that halts the first halts a healthy task, and no worker was running to record more. `TornTransactionTest#tearWhoseMarkerIsDeletedBeforeTheNextAcquisitionRepeatsNoResult` shows it.

A second marker that follows a barrier is ignored too, because that acquisition may have verified the transaction without recording it.
