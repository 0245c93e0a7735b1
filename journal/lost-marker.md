# A lost commit marker stalled its task

**Found by** an independent model tester, with the [partly lost commit](partly-lost-commit.md). The task stayed `RESTORING` without a cause.

**Cause.** The changelog lost a marker whose transaction its coordinator had completed. No fence ends that transaction, so no reader passed the barrier.

**Fix.** An acquisition that waits at its barrier asks for the state of the transaction at the stable offset. If that is complete and the offset has still not moved, the task halts and names the command that aborts it. `complete-transaction` then repairs it as a tear. On brokers that [skip markers](skipped-markers.md), the workers' repair of markers applies instead.

**Wrong guess.** The runbook named only the abort and `resume`, after which an independent tester found the task still halted. The repair must come first, and it moves the commit to another offset, so a disk that holds it needs `set-aside` (`SharedOutputLossTest#lostMarkerIsRecoveredExactlyByTheStepsThatTheHaltNames`).

**Test.** `LostCommitsTest#hangingTransactionInTheChangelogHaltsTheTask`. It used another producer's open transaction, which must not halt a task, and now loses a real marker.
