# An added stage dropped records of a stage with writers of two depths

**Found by** an independent model tester. An `UNTIMED` and a `MERGED` input fed one stage with windows. During a rolling deployment that added an unused stage, 15 of 1,122 records missed their windows.

**Cause.** [Each depth of a task is a separate source](stage-with-two-depths.md) of the merge. The reader derived that source from the record's depth, which it can interpret only in its own layout. All other records of a task shared one source, so the deeper writer's records got the merge time of the lower one, which had run ahead.

**Fix.** The writer puts the depth into the header's source ID if it is below the stage's merge depth in the writer's layout. The reader uses that ID unchanged. The records of a stage with one writer have one source in every layout, so they keep their order when its depth changes.

**Test.** `StageWriterDepthsTest`, also with a stage that is added in front of either writer.

**Cost.** None. No earlier release writes the header.
