# A failed query reported "null"

**Found by** an independent model tester, whose query threw `StackOverflowError`.

**Cause.** A failure was described by its message alone.

**Fix.** One without a message is described by its class.

**Test.** `FailureDescriptionTest`.
