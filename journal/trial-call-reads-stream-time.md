# A trial call dropped a record by an earlier stream time

**Found by** an independent tester. An `UNTIMED` processor dropped records that were over 10 s ahead of `getStreamTimeMs()`. After a crash it gave 2 of 7 results.

**Cause.** Only a store or an output discarded a [trial call](filtered-outlier.md). Stream time, a handover and the partition check also depend on the records that the call overtakes.

**Fix.** Each of those discards it too. The write time does not, because no overtaken record exceeds the record's timestamp. The repeated call gets a new processor, and only a completed call is counted. A call that fails without any such use would fail at its own position too.

**Tests.** `StageBacklogTest#filterByStreamTimeSeesTheRowsThatPrecedeItsRecord`, `#callThatUsesTheContextFollowsTheEarlierRecordsOfOtherSources` and `#repeatedCallSeesNoFieldOfItsTrialCallAndTheSameWriteTime`.

**Cost.** An outlier whose call reads stream time delays its successors, like one that uses a store.
