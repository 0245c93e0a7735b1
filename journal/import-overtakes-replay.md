# An import after a restore's cut-over overtook the replay

**Found by** an independent tester of the operator commands. After a restore into a new output, an import of IDs turned 100 accepted payments into duplicates, which the totals then lacked. Every command exited with 0.

**Cause.** The final handover was at the backup's offsets, so `cutover` returned before the tasks had processed the payments since the backup. Imported rows have priority over payments. Expired results and a mirror led to the same handover, and a longer window has the same effect.

**Fix.** After the final handover, `cutover` waits until the tasks reach the input's last stable offsets, which bound what the old system can have processed. For a snapshot of another system, the offsets of its group are the bound. A new input needs no wait.

**Test.** `RestoreLimitsIT#noImportOvertakesTheReplayIntoANewOutput`.

**Cost.** `cutover` lasts as long as the replay, and waits for a task that a failed record has stopped. Results are not delayed.

**A killed `cutover`.** At feature level 3, the command records each task's replay end in the ledger before the final handover, and clears it after the wait. `import` exits with 2 while a task has an unread payment below that offset. It passes after a repeated `cutover`, or once the tasks have finished the replay without one. A Boolean property would have refused imports in that case too. Each import after a cut-over reads the ledgers once more. The test is `RestoreLimitsIT#importAfterAKilledCutoverIsRefused`. Its first version waited for any offset in the output, which does not prove a takeover.

**Still open.** If `cutover` is killed during that wait and is not repeated, a longer window, or an import below feature level 3, can overtake the replay. `RestoreLimitsIT#longerWindowAfterAKilledCutoverChangesNoReplayedPayment` shows the first case.

**Since then,** [committed phases and expected imports](cutover-phases.md) have closed the open cases.
