# A skip applied to a later record with the same offset

Found by an independent model tester.

**Symptom.** An operator skipped a record, the input lost its tail, and the valid payment that got the offset was rejected as skipped. A skipped timer that was scheduled again for the same time was also skipped again.

**Cause.** A decision named only a topic ID and a position, and stayed in force until the task's next one.

**Fix.** The decision carries a hash of the record, and the commit that applies it marks it as used. Each covers a case that the other misses: a record that is lost before the skip, and an equal record or timer after it. A decision of 0.2.0 has no hash, so moving the input removes it.

**Rejected.** A tombstone from the worker would share its key with the operator's next decision, and could delete that one. It would also outlive a lost commit.

**Test.** `RecordDecisionTest`.

**Cost.** The command reads the record, so it needs Read on the input. A worker of 0.2.0 ignores both protections.
