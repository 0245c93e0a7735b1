# The lookback took timestamps in seconds for expired

**Found by** a model tester, on a real broker.

**How it showed.** A producer wrote seconds until shortly before `--start-from end`. All 10 of its retries were accepted again, although an application that had read the topic gave duplicates.

**Cause.** The lookback began at the first timestamp inside the window, and took any earlier record as proof that the rest had expired. A timestamp that is absent or in seconds says nothing about a record's age.

**Fix.** The search reads the 1,000 offsets before the lookback. If one has such a timestamp, or none has a committed record, the lookback begins at the oldest record, and deleted records need `--earlier-ids retained`. Reading only the one preceding record, as first suggested, fails if that is a late but valid one.

**Test.** `StartPositionTest.idsWithInvalidTimestampsCount` and `invalidTimestampsDoNotShowThatDeletedRecordsHaveExpired`.

**Cost.** Such a partition is read whole. An invalid timestamp that 1,000 expired offsets follow counts as expired; to find it, every first start would have to read the whole topic.
