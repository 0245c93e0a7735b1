# A barrier read the offsets of another layout

**Found by** an independent model tester. A rolling change of an idle input from `UNMERGED` to `MERGED` dropped 91 of 1,414 records from the windows behind two stages.

**Cause.** A task publishes its stage offsets and handler times by depth, and `InputBarrier` indexed them by the reader's depths. A mode needs no agreement, so tasks of two [layouts](stage-depth-change.md) run at once. Depth 2 of a new task did not wait for the first stage of an old task, which has depth 2 there. The rollback of an input had the same effect on a task that started after the others. The two layouts could also deadlock until the deployment ended: a new task deferred buffering until an old task had read a source, which waited for that buffering.

**Fix.** The metadata names the stages and the sources of depth 1 (`PublishedLayout`). If the publisher has a source at depth 1 that the reader has not, the reader waits for one more depth. If the stages differ, it waits until that task has started with its own. A barrier that sees another layout does not defer buffering.

**Rejected.** Waiting for equal layouts would stop the stages for as long as a canary runs.

**Tests.** `MixedLayoutTest`. Its cases with an added stage or input also pass without the fix, because those changes only raise depths.

**Cost.** About 15 bytes of metadata in each group offset, and 11 for each source of depth 1. While two layouts run, their depths take turns, so windows close later. A deployment that raises one source and lowers another stops the stages until it is complete.
