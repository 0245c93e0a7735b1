# A result did not have its input's negative timestamp

**Found by** an independent model tester: an input timestamp of -5 became -1, and the manual promised the same timestamp.

**Cause.** The encoder writes -1, Kafka's value for no timestamp, for every negative one. The manual omitted that.

**Why the manual changed.** A broker stores a lower timestamp only while it does not rebuild the batch, because `MemoryRecordsBuilder` refuses it. On Kafka 4.2.2, with an LZ4 batch:

| Topic | -1 | -5 |
| --- | --- | --- |
| Default settings | Stored | Stored |
| `compression.type=gzip` or `uncompressed` | Stored | The whole batch fails with `UNKNOWN_SERVER_ERROR`, so one record would stall its task |
| `cleanup.policy=compact` | Stored | Stored, and then the log cleaner fails on the partition |

Keeping the timestamp only on topics with default settings was not built, since both settings can change at any time.

**Test.** `BatchEncoderTest#negativeTimestampBecomesNoTimestamp`.
