# A delayed marker ends the next transaction on Kafka 4.1

**Found by** an independent model tester. A proxy between three 4.1.1 brokers delayed one `WriteTxnMarkers` request past its
retry, and the worker was killed before its next `EndTxn`. Between 13 and 18 results were missing, or 4 to 11 repeated, and
nothing halted.

**Cause.** A commit raises the producer epoch, so its marker has the epoch of the next transaction's records. Kafka 4.1
accepts a marker of an equal epoch, which commits that transaction in one partition. The fence aborts the rest.

**Which releases.** `ProducerAppendInfo` is identical in the sources of 4.2.0, 4.2.1 and 4.2.2, and rejects such a marker
while a transaction is open (KIP-1228). It does so only if the request carries the transaction version, which needs version 2
of `WriteTxnMarkers` on both the coordinator and the leader. One 4.1 broker therefore exposes a mixed cluster.

**Fix.** Brokers before 4.2 are refused, at the start and at each periodic check. `metadata.version` alone does not tell them
apart: with unstable features enabled, 4.1 supports that of 4.2. The periodic check misses a broker that is down or has just
joined, so a transactional producer also checks the API versions of each of its connections.

Protecting 4.1 would need a new epoch, and so one more replicated write, between any two transactions.

**Tests.** `ProtocolFaultIT.brokerThatAcceptsDelayedMarkersIsReportedAndTakesPartInNoCommit` and `SafetyRulesTest`.

**Cost.** Users of Kafka 4.1 must upgrade their brokers first.

**Limit.** A 4.1 broker that joins a running cluster can still send or accept one such marker, if it is elected in the middle
of a transaction and before the next check. Such a marker has the epoch of the records that it commits. In a task's own output
partition it therefore halts the task, and after an output index in the changelog it is repaired as a tear (`TornTransactionTest`).
Between a commit record and its output index, it leaves that commit's results in a shared output missing
(`delayedMarkerInsideACommitsRecordsLosesNoResult`).
Finding it in a shared output would make the acquisition after every abort depend on all of that output's leaders.

**Closing the limit.** Each check above reacts to a broker that has already joined. Kafka can keep it out: the controller refuses
the registration of a broker that does not support the finalized `metadata.version`. Workers now require level 29, that of 4.2,
at their start and at each check (`UnsafeClusterIT.metadataVersionThatAdmitsAnOlderBrokerIsRefused`). An upgraded worker on a
cluster that was never finalized exits before it joins, so the running ones continue. The two simulated cases that needed such a
broker were deleted, since no permitted cluster produces them.

The check of API versions stays. A 4.1 broker with Kafka's internal test setting `unstable.feature.versions.enable` claims level 29.
