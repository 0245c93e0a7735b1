# A long first load of a table halted

**Found** as a cost of [checking first loads](more-missed-tombstones.md).

**Cause.** After `delete.retention.ms`, any compaction gap can hide the tombstone of a row that the load has read.

**Fix.** While no other processor or handler has run, the load passes such gaps and commits a request for a reload. That runs at the table's end or before the first other call, and leaves the store of a load that began later. A reload at each gap was rejected, because it never ends under a short retention. A reload that itself outlasts the retention can repeat, at most every 10 s, with a stall that names the setting.

**Tests.** `FirstTableLoadTest`.

**Cost.** The topic is read again. Queries fail from the gap until the reload ends.

**Open.** A load still halts if another call has run during it, because a reload would hide overwritten rows from the following calls; if its store has other writers; at feature level 1; or with a processor of `declareTable`, whose stores are unknown and whose outputs cannot be withdrawn.
