# A start time matched a transaction marker

**Found by** a model tester, on a real broker.

**How it showed.** A transactional producer wrote payments whose event time lagged by up to 10 minutes. With `--start-from TIME`, 40 earlier payments got a result, and the total was 9,000 instead of 5,000.

**Cause.** The search took the answer of `ListOffsets` as the start. Kafka also matches aborted records, and markers, which have the broker's time. The simulated log matched no markers, so no test saw it.

**The same mistake elsewhere.** The lookback bisected with that lookup for the partition's latest timestamp. A marker or one record from the future made that the present, so the lookback was too short, and retries were accepted again. The two other lookups, in `TailSearch` and `ResultScan`, use the answer only as a lower bound of a scan, which is right.

**Fix.** The lookup is a lower bound, from which `CommittedScans` reads committed records, in at most 64 partitions at once. The latest timestamp comes from the last 1,000 offsets. It can be too low, which only lengthens the lookback. The simulated lookup now matches markers.

**Test.** `StartPositionTest.markersAndAbortedRecordsDoNotDecideTheStart` and `markerOrRecordFromTheFutureDoesNotShortenTheLookback`.

**Cost.** A first start reads as much input as event time lags, once for the start and once for the lookback, and waits for open transactions. Stopping at the last stable offset would need no wait, but would count an earlier payment behind an open transaction.
