# The lookback took a retry for the first payment

**Found by** the developer of [start positions](start-positions.md), as a limit.

**How it showed.** With a window of 60 s, an ID was paid at 0 s and retried at 50 s, and the lookback began between them. Its reuse at 100 s was a duplicate. The limit was believed to err only towards duplicates, which was wrong: a reuse at 70 s, inside the lookback, was not remembered, so its retry at 120 s was accepted again.

**Cause.** Only the preceding window shows whether a record is a retry.

| Option | Why not |
| --- | --- |
| Read every retained record | Exact if Kafka has deleted none, but the start takes as long as the topic is old, and old timestamps in seconds would count as new |
| A lookback of two windows | A retention between one and two would be refused. A growth of the input in the older window would halt the tasks, because its merchants contradict every hash |
| Iterate while an ID is ambiguous | Every ID of the first window read is ambiguous, so it ends at the oldest record |
| **An optional extension of one window** | Chosen. Its IDs expire before the start, so it needs no partition check, and can omit what retention may delete |

**Fix.** The control record and the task's lookback field each have one more optional component, which 0.4.0 skips.

**Tests.** `StartPositionTest.retryAtTheBeginningOfTheLookbackDoesNotRenewItsId`, `idThatWasAcceptedAgainInTheLookbackCounts` and `misroutedPaymentsBeforeTheLookbackHaltNoTask`.

**Cost.** A first start with `--start-from` reads, and logs, up to twice the IDs. Not timed.

**A deletion in the extension halted the task.** A model tester saw in the code that the extension has no margin while the log start is 0. A test confirmed it: retention's first deletion, after the start was fixed, halted a task that needed none of those records. A margin at offset 0 too would have made every young topic less exact, and any margin can be overtaken. The task now skips half of the remaining extension whenever its position there is lost, and halts only at the lookback itself (`StartPositionTest.deletionInTheExtensionHaltsNoTask`, `deletionInTheLookbackHaltsItsTask`). The IDs that it has already read make no decision worse than a start after the gap would.

**Open.** No bounded read is exact. If an ID recurs every 0.6 windows, every second record is accepted, and only the first one ever written says which. Two topics that differ only in that record, once it is deleted, need opposite answers.
