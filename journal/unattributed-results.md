# Results of lost commits were taken for another producer's

**Found by** an independent model tester. A power loss removed a commit from the changelog and the consumer group, and its result survived in the task's own output partition. In three variants the payment was accepted twice, without a halt.

| Variant | Cause | Fix | Test |
| --- | --- | --- | --- |
| The brokers of the old session's coordinator start after the worker | No live broker listed the transactional ID, so the producer counted as foreign | A lookup without a match fails unless every partition of `__transaction_state` had one leader throughout | `ProtocolFaultIT#producerIsNotForeignWhileItsCoordinatorCanBeOffline` |
| 160 MB of another producer's records precede the result | The search ended after 512 fetches | It has no limit, and `attest recover` times out only without progress | `LostCommitsTest#outputIsEvidenceAfterManyRecordsOfAnotherProducer` |
| `__transaction_state` loses the session's ID too | Nothing names the producer | With its first results in a task's own partition, each session adds its producer IDs to a control record that keeps the last 12 | `LostCommitsTest#outputIsEvidenceAfterKafkaForgetsTheTransactionalId` |

**Cost.** An acquisition reads all that other producers have written to the task's partition since its last commit. If that includes a transaction, it also waits for every transaction coordinator. Each acquisition or rotation adds one control record for each task, for which no commit waits.

The third variant without that control record is covered by [the audit](audit.md#lost-commits-without-a-receipt).

**Failed attempt.** A producer ID that wrote the task's last surviving commit counted as a session's. That misses a session that began in the lost tail, and the other producers of the same session.
