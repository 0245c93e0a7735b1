# An output lost only a commit marker

**Found by** an independent tester. A power loss removed an output's last commit marker. If the coordinator also lost its decision, the transaction timed out, and its results were missing. Otherwise it stayed open in the output and blocked `read_committed` readers. No task halted.

**Cause.** `TearCheck` trusted a first changelog marker of the original coordinator, and ignored the opposite marker after it. `LostMarkerCheck` covers only the changelog.

**Fix.** Opposite markers in the changelog now make any transaction with an output index a suspect, so the next acquisition commits its aborted results again. A healthy acquisition sends no additional request.

**Test.** `TornTransactionTest#abortAfterALostOutputMarkerAndDecisionIsRepaired`.

**Still open.** If the coordinator keeps its decision, the changelog has no evidence (`#lostOutputMarkerOfACompletedTransactionIsDetected`, `@KnownBug`).

**Failed attempt.** Every acquisition compared the last commit's markers and ran `LostMarkerCheck` on its outputs. That halted the damaged task. But an intact task no longer started while a shared output had no leader, and every acquisition read its last transaction again. A check that runs after the acquisition, or only on exclusive outputs, is untried.
