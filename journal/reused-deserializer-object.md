# A deserializer's reused object changed queued records

Found by an independent model tester: with a deserializer that fills one object per thread, as Avro's `reuse` argument does, 994 of 1,000 results had another record's value.

**Cause.** `InputRunner` deserialized up to 512 records before it processed the first, so that `prefetch` could see them.

**Fix.** A record is deserialized just before its `process` call. If the processor overrides `prefetch`, that gets a deserialization of its own. Objects are kept only from Kafka's own deserializers and from a `SliceDeserializer` that declares them independent, as the payments job's does.

**Rejected.** Comparing the identities of two results misses a new wrapper around a reused buffer.

**Cost.** A job with its own deserializer and a `prefetch`, such as `Processors.deduplicate`, deserializes each record twice. Not timed. Other jobs do the same work as before.

**Test.** `ReusedArrayTest#processorSeesItsOwnRecordIfTheDeserializerReusesAnObject`.
