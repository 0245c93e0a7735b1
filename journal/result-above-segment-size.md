# A result above `segment.bytes` ended the session at each attempt

**Found by** an independent model tester. A payment with a header of 1.5 MB blocked its partition on an output with segments of 1 MiB.

**Cause.** A broker refuses a batch that exceeds one segment, and the limit considered only `max.message.bytes`.

**Fix.** Records and batches have the smaller of both limits.

**Test.** `FailedRecordIT.resultAboveTheSegmentSizeFailsOnlyItsRecord`.
