# A long first load of a table halted

**Found** as a cost of [checking first loads](more-missed-tombstones.md).

**Cause.** After `delete.retention.ms`, any compaction gap can hide the tombstone of a row that the load has read.

**Fix.** While no other processor or handler has run, the load passes such gaps and commits a request for a reload. That runs at the table's end or before the first other call, and leaves the store of a load that began later. A reload at each gap was rejected, because it never ends under a short retention. A reload that itself outlasts the retention can repeat, at most every 10 s, with a stall that names the setting.

**Tests.** `FirstTableLoadTest`.

**Cost.** The topic is read again. Queries fail from the gap until the reload ends.

## Other processors, and shared stores

A reload compares a store with its topic, so it needs `materialize` and a single writer. But while a new task has run only tables and has emitted nothing, its empty state is a valid state too. It then deletes all its entries, in pages and behind a committed flag, and commits the removal of the tables' positions and of its times. A new execution, with new processors, loads the tables again.

This restarts at the first gap, since the next row can emit. So it helps after an outage. A load that is itself longer than the retention repeats, at most every 10 s, with a stall that names the setting.

**Open.** A load still halts if another call has run or a record was emitted, which no reload can undo. It also halts once a table has written a windowed set, which has no deletion (at first any such set prevented the restart, although one that was never written has no state, not even a time); in a job with an ordered stage, whose watermarks would have to be withdrawn; or with an applied erasure, which the second load would undo.
