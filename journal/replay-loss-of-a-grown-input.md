# The plan for a differing replay named one of a task's partitions

**Found by** the [generator of an application's life](life-generator.md), whose model excuses only what a loss names.

**How it showed.** A task with two partitions of the payments halted, because its replay differed. The plan named the offsets of one partition. After its acceptance, a merchant of the other one had a wrong total.

**Cause.** The acceptance ends the comparison for all partitions of the task, but the loss named only the first that had failed.

**Fix.** It names the replayed range of each.

**Test.** `GrownRestoreTest.differingReplayNamesEachPartition`.
