# A restored marker committed an incomplete transaction

**Found by** an independent tester. An output lost the last batch and the marker of a transaction. The worker restored the marker, so readers skipped 3,618 of 60,004 results, without an error.

**Cause.** `LostMarkerRepair` required only the changelog's commit marker.

**Fix.** It counts the transaction's records in the partition, and writes the marker only if the count equals that of the output index. Otherwise it logs how many are lost. Tasks share a transaction, so the index now also counts the records of later tasks.

**Tests.** `TornTransactionTest#transactionThatLostItsLastRecordGetsNoCommitMarker`, `OutputIndexTest#indexOfEachTaskHasTheTotalRecordCountOfASharedPartition`.

**Cost.** About two bytes for each range that another task's records follow. A transaction without an index, such as one of 0.2.0, gets the error instead of the marker.

**Failed attempt.** An index of format version 2 violated `FormatsFollowFeatureLevel` at level 1. No release has an index, so version 1 holds the count.

## Still open

With Kafka 4.3 or later, `MarkerRepair` writes the marker first, from the coordinator's outcome alone (`SkippedMarkerIT#transactionThatLostItsLastBatchGetsNoCommitMarker`, `@KnownBug`). No fix was attempted. Requiring the same proof would block intact partitions whose [skipped marker](skipped-markers.md) is of a transaction without an index. A check only where an index exists is left to try.

On Kafka 4.2.2, an independent model tester left the worker running. It logged the error, and its producer's next commit marker then committed the remaining part: 2,449 of 30,012 results were missing, without a halt. That case has no test of its own.
