# A query answered during a recovery's replay

Found by an independent model reviewer. A query could return a total below that of a committed result.

**Cause.** The change that abandons hanging reads rewrote the method with this refusal, and dropped it. It had no test.

**Fix.** The refusal is back. Reads fail until the replay has matched its results.

**Test.** `ReplayComparisonTest`.
