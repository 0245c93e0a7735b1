# A new partition count replaced totals

Found by an independent model tester. 147 of 400 totals were replaced by a stale row of another task.

**Cause.** Two rows of one merchant reached one task, and the later one won.

**Fix.** A restored total names its source task. Payments of different tasks are added, and an equal opening balance
counts once. A plain sum would have counted a stale opening balance twice. Different balances are refused until the
right one is imported, and so is a second partitioner for one backup.

**Test.** `RestoreIT.otherPartitionCountAddsTheTotalsOfAMerchantInTwoTasks`, `RestoredTotalTest`.

**Cost.** Such a backup of 0.2.0 restores only with its own partition count.

The tester's script now ends without a verdict: its second import, with another partitioner, halts the old application.
A copy that runs the old application with `--partitioner any` gave 400 right totals of 400.
