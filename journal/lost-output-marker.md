# An output lost only a commit marker

**Found by** an independent tester. A power loss removed an output's last commit marker. If the coordinator also lost its decision, the transaction timed out, and its results were missing. Otherwise it stayed open in the output and blocked `read_committed` readers. No task halted.

**Cause.** `TearCheck` trusted a first changelog marker of the original coordinator, and ignored the opposite marker after it. `LostMarkerCheck` covers only the changelog.

**Fix.** Opposite markers in the changelog now make any transaction with an output index a suspect, so the next acquisition commits its aborted results again. A healthy acquisition sends no additional request.

**Test.** `TornTransactionTest#abortAfterALostOutputMarkerAndDecisionIsRepaired`.

## The coordinator keeps its decision

The changelog then has no evidence of the loss.

**Fix.** At each `log.check.interval.ms`, a running task reads the stable offset of its share of the output partitions. If that stays at a session's completed transaction, `LostMarkerRepair` looks for the transaction in the changelogs of the tasks that can write there. If one has committed it, the task writes the missing commit marker. The results keep their offsets, and nothing halts or waits. Without the ACL, or without a commit in the last million offsets, it logs the cause as an error.

**Tests.** `TornTransactionTest#lostOutputMarkerOfACompletedTransactionIsRestored` and the two after it; `KafkaLogIT#commitMarkerEndsOnlyTheNamedTransaction`.

**Cost.** One offset lookup for each output partition and interval, and one fetch if it is idle. Readers stall for up to two intervals for each lost marker.

**Failed attempt.** Every acquisition compared the last commit's markers and ran `LostMarkerCheck` on its outputs. That halted the damaged task. But an intact task no longer started while a shared output had no leader, and every acquisition read its last transaction again.

**Still open.** An abort marker that precedes the repair also aborts the committed results (`#abortMarkerAfterALostOutputMarkerLosesNoResult`, `@KnownBug`). It can be an operator's, or that of the same producer's next transaction. The changelog then looks as after any crash, so only the comparison of the failed attempt would find it in time. After the acquisition, a repair would append those results behind later ones.
