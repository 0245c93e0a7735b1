# The requests of a killed worker stayed in every commit

A model tester killed a worker during a batch of 1,000 `eraseSubject` calls, and repeated the batch as advised. Each later commit of one input record had 82 KB instead of 196 bytes.

**Cause.** A commit lists the outcome of each live request. Another caller removes a request only once it has expired, after 10 minutes, so the repeated batch left them. Nothing but a further erasure removed them later.

**Fix.** Every 30 s, the coordinator removes the expired requests that all tasks have reported. It uses the majority's clock: with its own, one wrong clock would remove a command's request early, and the repeated command would then erase later payments. Omitting reported requests from the commits was rejected, because a replaced owner's late report can lack them, and release 0.4.0 would apply them again.

**Cost.** The commits stay large for those 10 minutes.

**Test.** `ErasurePositionTest.requestsOfACrashedWorkerAreRemovedWhenTheyExpire`.

## Still open

An erasure holds each input at its position until all have arrived. A producer's open transaction in an `UNMERGED` input then delays the task's other inputs, which it did not in 0.4.0. Releasing the hold would delete later records of the subject. Taking the last stable offset as the position would keep acknowledged records that follow the open transaction. The delay ends with the transaction, so it stays. `ErasurePositionTest.openTransactionOfAnUnmergedInputDelaysNoOtherInputDuringAnErasure` is expected to fail.
