# An empty timestamp lookup was taken for a proof

**Found by** an independent model tester, on real brokers and without a fault. `--start-from TIME` began at the end, so 0 of 1,500 payments got a result. With a time or `end`, the lookback was empty, and 100 of 100 retries were accepted.

**Cause.** Kafka searches only the first segment whose largest timestamp is high enough (`UnifiedLog.searchOffsetInLocalLog`), and answers "none" if that has no retained match. That happens after `kafka-delete-records`, and if a segment has no timestamps, because its file's modification time then counts. The simulated log had no segments.

**Fix.** An answer for any lower timestamp is a lower bound too, because every earlier segment is below that timestamp. After an empty answer, the search looks up the last records' timestamp, and scans from there. If that answer is empty too, it scans from the log start. A failover's `TailSearch` had the same mistake, and then passed over a snapshot that fits. `ResultScan` already reads everything after an empty answer.

| Option | Why not |
| --- | --- |
| Always scan after an empty answer | A start at the present time would read every retained record if producers lag by a second |
| Confirm with `MAX_TIMESTAMP` | Not built. Its record can be deleted, and under load it is probably above the high watermark, which hides it |

**Tests.** `StartPositionTest#emptyTimestampLookupSkipsNoPayment` and `#emptyTimestampLookupDoesNotShortenTheLookback`, and `EmptyLookupFailoverTest`. The tester's five cases pass on a real broker; the failover was only simulated.

**Cost.** After an empty answer, one more lookup and a read of the last records. With such a segment, or if the last records are far older than earlier ones, the first start reads the partition up to the start.
