# A window's handler saw a time before its due time

**Found by** `SimulationTest`, seed 30 and six others, at the change to feature level 3.

**Cause.** A window of level 2 began to close at depth 0. Its handler then looked up an output, and `DepthInference` moved the store to the highest depth, whose time was lower.

**Fix.** That fallback does not apply once the handler has run at depth 0.

**Test.** `SimulationTest#promisesHoldAndEveryVerdictTransitionAndFaultIsReached`.
