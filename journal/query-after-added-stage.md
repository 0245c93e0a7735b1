# A query returned expired entries after a version added a stage

**Found by** an independent tester. A source had committed a result without an expired entry, and later queries still returned that entry.

**Cause.** After a change of the highest depth, a [query read every store](query-time-behind-a-stage.md) as of that depth until the store's next write.

**Fix.** A store of depth 0 stays there, or gets depth 1 if the version raises a source. Any other store gets the highest depth provisionally, and a call that reads it lowers that to its own depth.

**Test.** `StageBacklogTest#queryOmitsAnExpiredEntryOfASourceAfterAVersionAddsAStage`.

**Cost.** An optional flag per store in the `query-times` attribute, and one map lookup per read of such a store above depth 0.
