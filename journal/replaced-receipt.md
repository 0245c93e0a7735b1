# An owner replaced the write receipt of a lost commit

**Found by** `models/receipt.pml`. The changelog lost a commit, the owner stored its next transaction's
[receipt](shared-output-loss.md), and that transaction aborted. A worker with an empty disk then repeated the results.

**Cause.** The group keeps one receipt for each task, and the new one named a record that existed.

**Fix.** The writer knows the offset after its barrier and its commits. If the changelog appends below it, the transaction
fails before its receipt. The next acquisition finds the old receipt and halts. Repairs have the same check. An intact log
never reuses an offset.

**Tests.** `SharedOutputLossTest#ownerKeepsTheReceiptOfALostCommit`, `LogContract#commitBelowItsMinOffsetFailsWithoutAWriteReceipt`.

**Wrong guess.** The simulated writer first dropped the exception, so that its commit hung.

**Cost.** One comparison for each receipt.

## Another writer filled the lost offsets

The owner's append then passed the comparison, and its receipt replaced the evidence.

**Fix.** A receipt also names the owner's previous commit, or else the receipt that its acquisition checked. One predecessor
suffices, because an owner continues only after a commit. The model now holds without the comparison of offsets, which
remains because it stops the owner before a commit.

This work showed a second defect. An acquisition read the group before its fence, so it missed the previous owner's last
receipts and the loss of their commits. It now reads the group after the fence.

**Tests.** `NO_PREDECESSOR` and `READ_BEFORE_FENCE` in the model. In `SharedOutputLossTest`,
`noResultRepeatsAfterAnotherWriterRefillsTheLostOffsets` and `receiptFromJustBeforeTheFenceShowsTheLoss`.

**Cost.** About 20 bytes for each receipt, and two more requests for its check. The read of the group overlaps only the
barrier. The time was not measured.

## A delayed request

A fenced session's delayed `OffsetCommit` restores an older receipt (`DELAYED_RECEIPT`).
The group then holds what it does after a loss of the newer one, so no field of that one can help.
The [search of shared outputs](audit.md#lost-commits-without-a-receipt) finds the loss instead (`SharedOutputLossTest#noResultRepeatsAfterADelayedRequestRestoresAnOlderReceipt`).

| Against the delayed request | Outcome |
| --- | --- |
| Order the receipts by their offset or leader epoch | Tried on Kafka 4.2.2: offset 1 of leader epoch 1 replaced offset 9 of leader epoch 9 |
| Cite a generation | Every worker would have to be a member, and each rebalance would stop all commits. Not built |
| One entry for each session | An entry needs an existing partition, and the ACLs permit one group |
| Send the receipt in the transaction | [Rejected before](shared-output-loss.md): its partition could be torn |
