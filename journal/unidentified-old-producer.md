# A takeover began beside a producer that it had not fenced

Found by an independent model tester. The producer committed afterwards, so payments had two results.

**Cause.** An ID was recognised only by its name or by two indirect signs, and an incomplete fence was only a warning.

**Fix.** `ProducerFence` reads the group's partition of `__consumer_offsets`, whose batches link a producer to the group. If the fence is visibly incomplete, the takeover waits for `--old-system-stopped`. `--start-from-group` alone refuses an attest application, whose workers it would not fence.

**Test.** `TakeoverIT`: `producerThatHasOnlySentOffsetsCommitsNoDuplicate`, `unidentifiedWriterOfTheOutputNeedsTheConfirmationOfItsStop`.

**Cost.** One read of that partition. An old system without transactions needs the confirmation.

**Open.** A producer with an unrelated ID and no visible write looks like any other system's, so no selection of IDs can be right. Kafka 4.2 refuses all offsets for a share group, so replacing the old group by one might fence it. That was not tried: it deletes the offsets on which a repeated command and the way back depend.

No change to the group stops a producer that commits its results without sending offsets.
