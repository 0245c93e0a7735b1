# A query missed live entries of a stage's store

**Found by** an independent tester. While an open input transaction delayed a stage, queries reported a regularly renewed entry as absent, and later as present again.

**Cause.** A query read every store as of the time of depth 0, although the stage had not yet processed the renewals up to that time.

**Fix.** The task commits, for each store that expires, the depth that writes it and that depth's time. A query reads the store as of that time, which never decreases.

**Test.** `StageBacklogTest#queryReadsEachStoreAsOfTheDepthThatWritesIt`.

**Cost.** One attribute in the commits of a job with an ordered stage.

**Open.** A store whose last write was below feature level 3 has no known depth, and is read as of depth 0 until its next write. Reading it as of the highest depth showed expired entries of a source's store (`SimulationTest`, seed 138). `MissingEvidenceTest#queryFindsARenewedEntryThatAStageWroteBelowLevel3` shows the open case.
