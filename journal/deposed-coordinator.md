# A deposed coordinator could prove a lost marker

**Found by** an independent model tester, who read the [check for lost markers](lost-marker.md).

**How it showed.** On the virtual cluster, an open transaction counted as complete if one broker listed it so. With its marker delayed, a healthy task would halt, and advise the abort of a transaction that can be committed. Real isolated brokers were not tried.

**Cause.** The check accepted any broker's answer to `ListTransactions`. Kafka answers from the coordinator's memory (`TransactionStateManager.listTransactionStates`), which an isolated broker keeps, with the producer's previous transaction.

**Fix.** The list only gives the transactional ID. Its state counts if the coordinator describes it after acknowledging a write. The leader epoch of a [durable fence](durable-fence.md) is not needed, and so neither is its ACL: a transaction is complete only after its markers, whether or not that state is replicated.

**Cost.** Two descriptions and one write before such a halt.

**Test.** `ProtocolFaultIT#deposedCoordinatorDoesNotProveThatMarkersAreWritten`.
