# A takeover began beside a producer that it had not fenced

Found by an independent model tester. The producer committed afterwards, so payments had two results.

**Cause.** An ID was recognised only by its name or by two indirect signs, and an incomplete fence was only a warning.

**Fix.** `ProducerFence` reads the group's partition of `__consumer_offsets`, whose batches link a producer to the group. If the fence is visibly incomplete, the takeover waits for `--old-system-stopped`. `--start-from-group` alone refuses an attest application, whose workers it would not fence.

**Test.** `TakeoverIT`: `producerThatHasOnlySentOffsetsCommitsNoDuplicate`, `unidentifiedWriterOfTheOutputNeedsTheConfirmationOfItsStop`.

**Cost.** One read of that partition. An old system without transactions needs the confirmation.

**Open.** A producer with an unrelated ID and no visible write looks like any other system's, and can even initialize its ID after the takeover. So no selection of IDs can be right. `TakeoverIT#producerThatHasWrittenNothingCommitsNoDuplicate` shows it.

**Failed attempt: a group that rejects the offsets.** On Kafka 4.2.2, such a producer wrote a result and sent its offsets with the group ID alone:

| State of the old group | The transaction |
| --- | --- |
| Empty | commits |
| Classic, with a static member, at generation 3 | commits |
| `group.protocol=consumer`, with a static member, at epoch 3 | commits |
| `group.protocol=streams`, with a member | commits |
| Empty, after a share consumer's attempt to join, which Kafka refuses | commits |
| Deleted | commits, and creates a classic group that no share consumer can join |
| Deleted, and created again as a share group | fails with `GROUP_ID_NOT_FOUND` |
| The same, but the producer sends no offsets | commits |

The request names neither a member nor a generation, so the coordinator compares none. Only the share group rejects it, and that would make a healthy takeover worse:

- Kafka deletes only an empty group, so the fence's member must leave first, and an old instance can then join.
- No request deletes a group only if its offsets are unchanged. A commit just before the deletion is erased with it, so duplicates that halt a task today would go unnoticed.
- The deletion removes the offsets of every topic that the group reads, and a share group accepts no copy of them. A repeated command, a second application with `--start-from-group`, and the old system after `--release-group` would find none, and repeat all retained input.

An ACL that denies the old principal Write on the output would also stop a producer without offsets. attest cannot set it: it does not know that principal, which can be its own.
