# What a cut-over cannot observe

Three known issues concerned evidence that the cut-over did not use. Each part that evidence shows is now refused, halted or fixed.

## An old producer without a visible write

The fence identified producers by name or by their writes. One that had only initialized its transactional ID committed a second
result afterwards. The wrong guess was that it leaves no trace: its coordinator lists it. An ID that has written no topic, is no
attest session and is not named after another group now makes the fence incomplete, which needs `--old-system-stopped`. Fencing it
instead could stop an unrelated system. The search describes the producers of each topic, and stops when no candidate is left.
Its first version refused healthy takeovers, because attest itself has IDs that never write: the local cluster's, and with two
workers their probes. On a shared cluster, any idle transactional ID still costs that confirmation.

**Remainder.** In history A, the old system has ended. In history B, one of its processes is paused before its first request, or has an
ID that the ACLs hide or whose only writes and name point to another system; it later commits without joining the group. Every
request that attest may send has the same answer in both. A needs the takeover and B needs a wait. Nothing can be recorded, because
the old system does not take part. Only Kafka's ACLs can exclude an unknown producer, and those are the operator's. Asking for the
confirmation at every takeover would separate nothing: it is the instruction `Stop the old system now` once more, and would end the
unattended `--start-from-group`. If that producer commits offsets, the task still halts and names them.

**Model review.** Agreed for a producer that Kafka does not list, or whose name and writes fit another system. Two IDs are visible but
leave the fence complete: one that starts with the group's name and has written only another topic, and one whose open transaction has
registered the output and has written only another topic. Both now make the fence incomplete.

## Payments in the old input after a move to a new one

| Case | Evidence | Outcome |
| --- | --- | --- |
| They arrive after the cut-over, on the same cluster | New: the cut-over records the old input's offsets, and the owner of task 0 compares them every 2 s | A halt that names the offsets |
| The old input is on another cluster, or deleted | None | A refusal without `--old-input-drained` |

Only the tasks congruent to the old partition, modulo the greatest common divisor of the two partition counts, halt. Processing the late
payments instead would need a second input with another partition count. A connection to the other cluster would need a second set of
credentials on every worker, and a move often follows that cluster's loss.

**Remainder.** In history A, the old input ends at the backup. In history B, it gets one more payment that no application reads, and is
on another cluster or is deleted before a worker has checked it. The new cluster has the same bytes in both. A needs a start, and B a
refusal. The export cannot record a later write. The default is now the refusal, so what remains is a wrong confirmation, or a write
after the check has ended.

**Model review.** Agreed for another cluster and for a deleted topic. A topic that is created again under the old name can have any
purpose, so a payment there is like one in any other wrong topic. Not agreed for the end of the check at a loss of the control topic: a
commit could hold the offsets. The offsets are now in the import ledger of task 0, and the control topic has only what was reported since. The check also ignored one deleted record, an allowance that only a task's position needs.

## Aborted records of a deleted input

The old application's offset had passed the backup, so the backup looked outdated. Every commit states the digest of the totals, and every
accepted payment changes it. The cut-over now reads the old changelog backwards, and passes if that digest and the stream time are
constant from the backup's offset on. It still needs `--old-input-drained`, because an unread payment looks the same.

## A foreign transaction in the output

The audit could halt a task at the first committed transaction of another producer in its output partition. [An attempt](../experiments/erasure-and-restore-attempts/README.md) did so once the stable offset had passed the task's last transaction. It halted the task at the repeated result, and equally at a record of an unrelated system. In history A, the paused old producer repeats a result there. In history B, a second system shares the topic, which is permitted. The old system's format is unknown, so its records cannot be told from the other's, and B would halt for good. In A the halt would come after the repeat, and would stop the right writer instead of the wrong one. `RestoreSimulationTest.resultOfAnUnidentifiedOldProducerHaltsTheTask` is a known bug.
