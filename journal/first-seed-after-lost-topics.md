# Recovered tasks were taken to have no state

**Found by** an independent model tester. The changelog and the control topic were deleted and recovered by the runbook. One task resumed before the others, and accepted a retry whose merchant had state in another partition.

**Cause.** A worker that found both topics empty wrote the [seed for all tasks](unlearned-partitioner.md) of a new application, even after it had halted them for evidence of earlier commits.

**Fix.** With that evidence it writes no seed, so each task must report its own.

**Test.** `LostTopicsTest.partitionerCandidatesNeedTheSeedOfEachTask`.

**Cost.** Until all tasks are resumed, the others wait at a key on which the candidates disagree.
