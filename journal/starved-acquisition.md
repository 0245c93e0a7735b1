# Running tasks starved a rebuild of memory

**Found by** the simulation, on a schedule that a new request had shifted. A task did not read a commit for 80 s, and reported an unreachable changelog.

**Cause.** A [large commit](large-values.md) waited while the memtables exceeded their budget by half. Running tasks need no such grant, and their backlog kept the memtables there.

**Fix.** One acquiring task of each thread is exempt, and the others count as queued behind it.

**Wrong first step.** The new request was made instantaneous in the simulation, which hid the failure. With this fix, the original schedule passes. Pausing the running tasks was rejected, because those of other threads share the budget.

**Test.** `CommitMemoryTest`.

**Cost.** The memtables can exceed their budget by one more commit for each thread, and by another every 5 s while the disk accepts no write.
