# A query read a store at the wrong depth after a version raised a source

**Found** in a review, and reproduced in simulation. A query missed an entry whose renewal waited at depth 1, or returned one that a source of depth 0 had already found expired.

**Cause.** The [depths of the stores](query-after-added-stage.md) changed only with the highest depth, which stays if the version also removes a stage. A read at depth 0 did not lower a provisional depth.

**Fix.** A raised source always makes the depths provisional, and a read at depth 0 lowers a provisional depth of 1.

**Test.** `StageBacklogTest#queryFollowsTheWriterOfAStoreAfterAVersionRaisesASource`.

**Cost.** In a job with an ordered stage, one map lookup per read of an expiring store at depth 0.
