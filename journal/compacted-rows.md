# A join used an earlier row after a compaction

**Found** by an independent model tester on a real broker. The input `rate1, p1, rate2, p2, rate3, rate4, p3` joined `p2` with `rate2` live, and with `rate1` after a stop in which the cleaner had removed `rate2`. Nothing halted, also with `requireDeterminism`. A gap counted only after `delete.retention.ms`, because the only known danger was [an expired tombstone](expired-tombstones.md).

**What a gap shows.** Kafka keeps neither the key nor the timestamp of a removed record. Two facts remain: it followed the record before the gap, and its key has a later record below the last stable offset, which the cleaner never passes. So a row can be outdated only from the gap to that offset, and only if its key has a record there that the call does not see yet.

**Rule.** A table is read with a cursor that refuses compaction gaps. At a gap the task commits that range, and reads ahead to its end, up to 4 MiB. A call halts the task if it reads, within the range, a row that has such a later record and was not written since the latest gap. `attest recover move-input --skip-results` is the way on, and covers no later gap.

| Option | Result |
| --- | --- |
| Halt at every gap | Stops a task whose table is compacted while no other input has records, which is harmless |
| Halt at any call in the range, as [after a reload](table-catch-up.md) | Halts for rows that cannot have changed. The range ends at the last stable offset, so with a live table it includes the first records after the restart. Three tests of `CompactedRowTest` are such cases |
| Require `min.compaction.lag.ms` | No value covers every downtime |
| Run the table ahead to the range's end | The call would see later rows, which is as wrong |

**Cases.**

- A first load ignores the gaps below the end that its first fetch sees. They are part of its input, as deleted records are for a new stream. A removal during that load looks the same, so it is an [assumption](undecidable-cases.md#a-table-is-compacted-during-its-first-load).
- A reader that is independent of the table has no defined row, and does not halt. For a `PRIORITY` table it waits for the range's end.
- A processor of `declareTable` has no known keys. Any use of a store that it has used halts within the range. A scan does too.
- **An ordered stage passes no gap.** Compaction keeps a key's highest offset, but the stage's calls run by logical time. With two senders, the removed record can be the last in that order, so the row would stay wrong after the range.

**Cost.** Nothing without a gap, except a lookup of the range at each read. Each range costs two more cursors. Within it a transaction's marker counts as a gap, and a restart forgets which rows were written since the latest one, so both can add a halt that an exact list would avoid.

**Not solved by this rule.** A [long first load](long-first-table-load.md) of a custom table still halts at a gap that can hide a tombstone. That row has no later record, so no range ends its doubt. Deferring the halt to the first read would only move it.

**A global table passes no gap either.** [An attempt](../experiments/table-downtime/README.md) replaced its refusal by the range of a custom table. The needless halt ended, but a record at time 25 joined the row of time 10 instead of the removed one of time 20, without a halt. That happened in another task, and in the table's own too. The range is known only to the task that forwards the rows, and ends at an offset of the source, while the readers run later, behind the stage. An exact fix must send the range's times and keys to every task through the stage, which needs a new kind of stage record. That was not built, and nothing was tried for a table behind an ordered stage.

**Tests.** `CompactedRowTest`: four kinds of join, and random stops and compactions against an uncompacted model.
