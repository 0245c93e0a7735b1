# The reset of an unrelated application failed a cut-over

**Found by** an independent tester. `attest cutover` ended with a timeout.

**Cause.** It lists all payments applications and then reads their control topics, which can be deleted in between. The search for a successor in `attest recover` did the same.

**Fix.** After a failed read, both list the topics again, and ignore an application that no longer exists.

**Test.** `CommandResilienceIT#cutoverIgnoresUnrelatedApplicationsThatAreBeingReset`.

**Limit.** The read still waits for its timeout, one to two minutes.
