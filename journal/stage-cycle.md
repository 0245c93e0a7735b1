# Records that pass one stage twice miss their windows

**Found by** an independent model tester. A stage's processor wrote each record back to its stage with a new key, and counted it at the second pass. After a backlog of 100 s, 100 of 1,000 records were counted. A table join at the second pass reads later rows.

**Cause.** The highest depth is the number of stages, and a deeper record is processed at that depth. The first pass of a backlog advances its stream time past the records of the second.

**Open.** `StageCycleTest` has both cases. To avoid them, use one stage for each pass, or add an unused stage for each repeated pass, which adds a depth (`#eachUnusedStagePermitsAFurtherPass`).

**Failed attempt.** Each task called all factories at its start, and added a depth for each stage that their lookups showed in a cycle. Both cases then passed in simulation. But the change affects the start of every job with one stage, and a task no longer showed the expected halt in `ExpiredTombstoneTest#bufferedStageRecordCountsAsABacklog`. The cause of that is unknown. A third pass stayed wrong. So did a cycle that feeds timers, which was excluded: one write at the added depth would let every first pass overtake them.

**Rejected.** A refusal of cycles, or a halt at the first record above the highest depth, would also stop correct jobs, whose later passes do not use stream time. A halt at the first late record comes after its window's result.
