# A header key that is not UTF-8 was changed

**Found by** an independent model tester.

**Symptom.** The Latin-1 key `cl\xe9` of a payment had a replacement character in its result.

**Cause.** Kafka's `Header` has a `String` key, which was decoded and encoded again.

**Fix.** `HeaderKeys` gives such a header its original bytes, which are written as long as the header object is passed on. User code still sees the decoded key.

**Test.** `HeaderKeysTest`.
