# Failures without a stack trace shared one signature

**Found by** the review of [an earlier fix](dead-letter-without-retry.md). After one bad record, a valid record whose brief failure had the same type was dead-lettered without its 5 s of retries.

**Cause.** A signature covered types and frames. The JVM omits the frames of a frequent `NullPointerException`, and some libraries never record any. All stack overflows were equal too.

**Fix.** A cause without frames counts with its message. One with neither has no signature, so each record gets all retries. A stack overflow counts with its recurring frames.

**Rejected.** Trusting such a signature whenever another record has succeeded in between would still divert the first valid record of an outage.

**Test.** `FailedRecordTest.failureWithoutAStackTraceIsRetriedAfterAnotherOne`.

**Cost.** Each such bad record delays its task by 5 s. The log names `-XX:-OmitStackTraceInFastThrow`, which restores the frames.
