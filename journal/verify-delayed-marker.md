# `verify` missed a commit whose marker was delayed

The model that fixed the same fault in `export` reported it. `verify` read up to the last stable offset, so it could report REUSE for a copy that was behind.

**Fix.** It first waits for the markers below a confirmed high watermark, which can take until a killed worker's transaction times out.

**Test.** `RecoveryActionsTest.auditWaitsForACommitAboveTheLastStableOffset`.
