# `recover dead-letter` copied wrong records, or to wrong topics

Found by an independent model tester.

**Symptom.** With `--dead-letter-topic`, the command put a raw payment among the results, halted a task through the import topic, and copied a payment that had been accepted.

**Cause.** It compared the topic only with the source and the internal topics, and never read the task's position. It also copied before the skip, so an interruption or a successful retry left a copy of a processed record.

**Fix.** It refuses every topic of the application and every record below the committed position. It stores its request on the control topic, skips, and copies once a commit confirms that skip. A repeated command completes the request, and first looks for an earlier copy.

**Test.** `FailedRecordIT.operatorCopiesOnlyASkippedRecordAndOnlyOnce`, which includes interruptions before the skip and after the copy.

**Cost.** While the task's worker is down, the command exits with 1 and must be repeated later, before retention deletes the record. It is refused while a worker of 0.2.0 counts, since that confirms no skip.
