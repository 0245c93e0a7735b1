# The churn test counted unreachable direct buffers

**Found by** a full run, in which `TaskChurnIT` measured 94 MB after its moves and 51 MB before them.

**Wrong guess.** A leak in the latest changes to acquisitions. Class histograms of four runs, one of them before those changes, showed no growth of that size.

**Cause.** The test read the buffer pools directly after `System.gc()`, but another thread frees direct buffers afterwards. The run before those changes had 92 MB at that moment, 41 MB of it direct, and 50 MB after a second collection.

**Fix.** Both measurements wait until the collection's references are processed. The margin and the workload are unchanged.

**Cost.** None. The product is unchanged.
