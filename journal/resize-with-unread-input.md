# A move to a new input omitted payments of the old one

Found by an independent model tester. A late producer wrote to the old input after the workers had stopped. `cutover --from-beginning` exited with 0, and those payments never got a result.

**Cause.** No check applied to a backup of another topic ID.

**Fix.** `ExportedInput` finds the old input by its ID, and refuses payments, deleted records or an open transaction after the backup. It also audits the exported application's later imports. It sees neither another cluster nor writes after the cut-over.

**Test.** `RestoreExactnessIT.newInputNeedsAllPaymentsAndImportsOfTheExportedApplication`.

**Cost.** Copying a running application's state to another input needs `--skip-results`.

**Open.** In the two cases that it does not see, `cutover` exits with 0 and a total is 101 instead of 111: `RestoreLimitsIT#paymentToTheOldInputAfterTheCutoverIsCounted` and `#unreadPaymentOnAnotherClusterIsCounted`.

No check of `cutover` can tell these from a correct move: when it runs, its cluster has the same records in both. A refusal would apply to every move. A fix needs a connection to the other cluster, and workers that monitor the old input. Neither was built.

**Since then,** the cut-over [uses more evidence](unobservable-cutover-facts.md) for the open cases.
