# Lost commits whose results are in a shared output

**Found by** a review of the [search for lost commits](lost-tail-without-checkpoint.md). With an output that is partitioned by key hash, a truncated changelog and lagging group offsets, 210 payments got 310 results on a real broker.

**Cause.** A batch in a shared partition does not name its task, so only the group was evidence, and it lags by a second.

**Fix.** Before it requests such a commit, the writer stores a *write receipt* in the group: the transaction, and the offset at which the changelog acknowledged its last record. An acquisition halts unless that record is still there. The receipt says nothing about the outcome, so an abort or a tear cannot make it false.

| Rejected | Why |
| --- | --- |
| Match each output batch with an output index | An acquisition would read every output partition and every changelog, and a truncated index looks like a lost one |
| Commit the group's offsets in the transaction | That partition could then be torn or miss its marker too |
| A header on each result | Results have exactly their input's headers |

**Wrong guess.** The first version ignored a receipt below the last commit. The repair of a tear can move that commit past it. And `resume` cleared the halt without an option, after which the results repeated; it now refuses until the operator has compared them.

**Model.** `receipt.pml` came after the code. It showed that [a repair needs a receipt too](lost-repair.md), and that the group keeps only one receipt for each task: a fenced session's delayed request can replace it, and so can an owner that writes after the loss and then aborts.

**Tests.** `SharedOutputLossTest`, `LogContract#commitStoresItsWriteReceiptInTheGroup`.

**Cost.** A commit with records in a shared output, a repartition topic or a dead-letter topic has one more replicated write, and waits while the group's coordinator is down. Such a task's acquisition has two more requests. Neither was measured.

**Open.** If `__consumer_offsets` loses the receipt too, the receipt is [still replaced](replaced-receipt.md), or the workers cannot write to the group, the results repeat.
