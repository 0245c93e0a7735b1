# A failed append of a claim stopped the worker

Found by an independent model tester. An election of the control topic's leader during a restart ended a worker with exit code 1. It also ended three workers in a run of 70 minutes with 826 faults. No result was wrong.

**Cause.** `SessionClaim.poll` tested the append for a failure, then for completion, and then read its result. The request thread could fail it between the two tests. `RenewableClaim` and `TailReader` had the same order. The simulation has one thread, so it cannot show this.

**Fix.** All three test for completion first. The other callers of `isCompletedExceptionally` already did, or read no result.

**Test.** `SessionClaimTest.appendThatFailsDuringAPollFailsOnlyTheClaim`. The other two have no call between their tests at which a test could fail the append.
