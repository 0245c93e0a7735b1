# An import after a restore's cut-over overtook the replay

**Found by** an independent tester of the operator commands. After a restore into a new output, an import of IDs turned 100 accepted payments into duplicates, which the totals then lacked. Every command exited with 0.

**Cause.** The final handover was at the backup's offsets, so `cutover` returned before the tasks had processed the payments since the backup. Imported rows have priority over payments. Expired results and a mirror led to the same handover, and a longer window has the same effect.

**Fix.** After the final handover, `cutover` waits until the tasks reach the input's last stable offsets, which bound what the old system can have processed. For a snapshot of another system, the offsets of its group are the bound. A new input needs no wait.

**Test.** `RestoreLimitsIT#noImportOvertakesTheReplayIntoANewOutput`.

**Cost.** `cutover` lasts as long as the replay, and waits for a task that a failed record has stopped. Results are not delayed.

**Still open.** If `cutover` is killed during that wait and is not repeated, an import or a longer window can still overtake the replay (`RestoreLimitsIT#importAfterAKilledCutoverIsRefused`). A draft sets a ledger property before the final handover, clears it after the wait, and lets `import` refuse in between. Its check in `import` is untested, so the release does not include it.
