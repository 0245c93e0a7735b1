# `attest get` answered from a snapshot that was not replayed

Found by a model tester. While a restore waited at its plan, the command printed a total of 435 instead of 930.

**Cause.** It refused a halted task only if the consumer group was ahead, and that was lost too.

**Fix.** It also refuses if the halt says that commits can be lost, that a reseed or a failover is in progress, or if the halted task has no commit.

**Test.** `StaleStateCheckTest`.
