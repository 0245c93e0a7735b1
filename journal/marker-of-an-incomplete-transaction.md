# A restored marker committed an incomplete transaction

**Found by** an independent tester. An output lost the last batch and the marker of a transaction. The worker restored the marker, so readers skipped 3,618 of 60,004 results, without an error.

**Cause.** `LostMarkerRepair` required only the changelog's commit marker.

**Fix.** It counts the transaction's records in the partition, and writes the marker only if the count equals that of the output index. Otherwise it logs how many are lost. Tasks share a transaction, so the index now also counts the records of later tasks.

**Tests.** `TornTransactionTest#transactionThatLostItsLastRecordGetsNoCommitMarker`, `OutputIndexTest#indexOfEachTaskHasTheTotalRecordCountOfASharedPartition`.

**Cost.** About two bytes for each range that another task's records follow. A transaction without an index, such as one of 0.2.0, gets the error instead of the marker.

**Failed attempt.** An index of format version 2 violated `FormatsFollowFeatureLevel` at level 1. No release has an index, so version 1 holds the count.

## Markers that others write

With Kafka 4.3 or later, `MarkerRepair` writes the marker first, from the coordinator's outcome alone. Requiring the same proof would block intact partitions whose [skipped marker](skipped-markers.md) is of a transaction without an index. On Kafka 4.2.2, an independent model tester left the worker running, and its producer's next commit marker committed the remaining part: 2,449 of 30,012 results were missing, without a halt.

That part holds only right results, so the marker stays. [The audit](audit.md) counts the records behind any marker, and halts the task (`LostOutputIT`, `OutputAuditTest#committedPartOfATransactionHaltsTheTask`).
