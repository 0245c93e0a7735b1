# An import of totals halted a task on a slow disk

**Found by** a model tester: with 2 ms for each read, 40,000 totals stopped a task and its payments, also after `recover retry`.

**Cause.** One batch had about 13,000 totals, each with up to three reads, one after another. A batch is one call, and a call of over 20 s counts as hanging. Only IDs were prefetched.

**Fix.** The command sends at most 256 totals in a batch, and the task prefetches their entries, as it does for IDs. The limit alone would leave the batches of an older command, and the prefetch alone depends on how many reads a disk can overlap.

**Test.** `FileImportTest.batchHasFewTotals`. The prefetch has no test of its own.

**Cost.** Up to 50 times as many records for totals. Not timed.
