# A lost repair was repeated

**Found by** a review of [write receipts](shared-output-loss.md), and confirmed by `receipt.pml` and on the simulated log.

**Cause.** Only its output index in the changelog shows that a tear is repaired. After a loss of that tail, the next owner found the same tear and committed its results again. A repair stored no receipt, and preceded every check for lost commits.

**Fix.** A repair with results first checks the task's receipt, and then stores its own. If the receipt's record is lost, the task halts unrepaired, and commands refuse to repair it, except `complete-transaction`.

**Test.** `SharedOutputLossTest#lostRepairIsRepeatedOnlyByTheOperator`.

**Cost.** Such a repair waits for the consumer group's coordinator.
