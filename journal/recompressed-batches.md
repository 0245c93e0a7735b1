# Full batches grew beyond the limit at the broker

**Found by** a model tester: an output had `compression.type=snappy` and `max.message.bytes=262144`. A backlog of 2 MB of incompressible records ended 35 sessions with `MESSAGE_TOO_LARGE`.

**Cause.** A batch was filled up to `max.message.bytes`, and the broker's codec then added its framing.

**Fix.** A batch has the margin that a single record already had: 256 bytes and 1/512 of the limit.

**Test.** `KafkaLogIT.incompressibleRecordsFitATopicThatCompressesThem`.
