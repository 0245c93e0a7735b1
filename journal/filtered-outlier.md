# A discarded record made its input's backlog late

**Found by** an independent tester. One of two `UNTIMED` inputs had a record with a timestamp 2 minutes ahead, which was filtered out or dead-lettered. After a crash, the records behind it missed their windows.

**Cause.** `SourceOrder` held that input at its first record's timestamp, so the other input's whole backlog reached the stage first, and a stage keeps a task's [order of emission](stage-emission-order.md).

**Fix.** Before a source passes an `UNTIMED` record that is more than a second ahead, that record gets a trial call. The call takes effect if it uses no store, no output and no [other task state](trial-call-reads-stream-time.md), because its order then cannot matter. Otherwise it is discarded, and repeated at its timestamp.

**Rejected.** Merging by the lowest fetched timestamp would let one late record move a whole fetch ahead of the other inputs. A trial without a minimum lead would double most calls.

**Tests.** `StageBacklogTest#discardedRecordsWithLaterTimestampsMakeNoOtherRecordLate` and `#recordThatUsesAStoreOrAnOutputFollowsTheEarlierRecordsOfOtherSources`.

**Cost.** In a backlog of several sources, up to one discarded call and one new processor per input and second of timestamps.

**Open.** A record that uses a store or an output, or leads by at most a second, still delays its successors to its own timestamp. The grace period must cover that lead. In `MissingEvidenceTest#untimedOutlierThatUsesAStoreMakesNoRecordOfABacklogLate`, windows count 36 of 60 records, and all 60 without the backlog.
