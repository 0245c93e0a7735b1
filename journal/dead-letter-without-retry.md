# Valid records were dead-lettered without retries

Found by an independent model tester.

**Symptom.** After one bad record, an outage of 1 s dead-lettered 100 of 100 valid records. That happened when another statement failed, and when the same one failed 75 s and a restart later.

**Cause.** A failure's signature covered its top three frames, which all lay in `Long.parseLong`. Each acquisition gave the committed signatures the current time.

**Fix.** The signature covers every cause and all frames of user code. A commit stores when each signature last occurred.

**Test.** `FailedRecordTest.failureIsRetriedIfItsStatementDiffersOrLastFailedOverAMinuteAgo`.

**Cost.** Bad records that fail on different call paths each get their 5 s of retries.

**Limit.** Exceptions without a stack trace, and stack overflows, are told apart only by their types.
