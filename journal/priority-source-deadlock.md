# A priority input deadlocked with two independent sources

**Found by** an independent model tester: a job with an ordered stage stopped within its first 20 records, without any fault.

**Cause.** The priority input waited for an earlier record that had passed its gate. That record waited for a still earlier one of a third input, which waited at its gate for the priority input.

**Fix.** A priority input waits for a record only if no source has a gated record up to that timestamp.

**Test.** `StageBufferTest`.

**Cost.** None.
