# A table kept rows whose tombstones had expired

Found by an independent model tester: after a stop of more than `delete.retention.ms`, 100 of 100 joins found a deleted row.

**Cause.** A table's cursor passed every gap, and a removed tombstone looks like any other gap.

**Fix.** A task commits a time of the brokers' clock before which it has read the whole table. It passes a gap only within the retention of that time, and otherwise halts. `recover move-input` then makes it clear a materialized table and load it again. An automatic reload was rejected, because other processors may write the same store. Comparing record timestamps was rejected, because producers choose them.

**Cost.** An idle table commits 24 times per retention. A fetch with a gap, also that of a transaction marker, waits for one reading of the brokers' clock. A long stop halts the task even if compaction removed only overwritten rows.

**Test.** `ExpiredTombstoneTest`, with an idle table, a first load and a transactional producer as controls.

**A bug of the fix.** An independent model tester found that the reload deleted the rows of a second topic that is materialized into the same store. It now rewinds all of them, and commits no position before it ends.

Another tester then found that loading those topics one after another brought replaced values back. They are now merged by timestamp.
