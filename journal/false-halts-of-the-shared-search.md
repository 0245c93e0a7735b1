# Three false halts of the search in shared outputs

**Found by** a review of the [index retention](truncated-output-indexes.md), and shown in the simulation. In each case a broker restarts, and tasks halt for lost commits on an intact log.

## After an upgrade from 0.4.0

**Cause.** The search assumed that every result after the task's checkpoint still has its index. 0.4.0 deletes indexes without regard to another task's checkpoint, and renews an idle task's only every 10 minutes.

**Fix.** A checkpoint now names its writer's release, in an appended component that 0.4.0 skips. After a checkpoint of 0.4.0, a truncated changelog explains an uncounted result, as it did in that release. An owner writes a checkpoint about a second after its acquisition, which ends that.

| Option | Outcome |
| --- | --- |
| Be strict only at feature level 5 | Not built. An upgrade hold would bring back the repeated results for as long as it lasts |
| Decide by the level of the last commit | Not built. It has the same gap, and an idle task may not commit for long |

**Test.** `ResultAttributionTest#indexesThatAFormerReleaseHasDeletedHaltNoIdleTask`. It first used this release's checkpoint, which makes its log equal to that of a real loss. It now appends one in the format of 0.4.0.

**Cost.** A loss that takes every checkpoint of this release is missed if another changelog is truncated before the task runs again. No evidence can tell the two cases apart.

## After a rollback

**Cause.** A version without the output wrote the last checkpoint, so the search read that output from its start. It took the results of the task's last four sessions as candidates, including those from before the rollback, whose indexes were deleted.

**Fix.** The control topic's list of a task's producers now has the offset of each session's barrier. A checkpoint that omits a topic has covered the earlier owners, and its own writer cannot write there. So only a session whose barrier is at or above the checkpoint's position is a candidate.

| Option | Outcome |
| --- | --- |
| Count on past a checkpoint that omits the output | Not built. It reaches every log start, and a truncated changelog would then explain a real loss too |
| Exclude the producers that precede the checkpoint's session in the list | Not built. An idle owner is not listed, and a task that returns to a canary keeps that session's early index in the list |

**Tests.** `AddedOutputTest#outputThatIsAddedAgainAfterARollbackHaltsNoTask`, and `#lostCommitsInAnOutputThatIsAddedAgainHaltTheTask` for a real loss in the same history.

**Cost.** Up to 12 integers in one control record for each acquisition. A list that 0.4.0 has written last has no offsets, so all its producers count, as before.

## During a rollback

The look for the same mistake elsewhere found a third case. One task still has the output, and its checkpoint precedes results of another task, which has been rolled back since.

**Cause.** The count of that other task's indexes stopped at its last checkpoint, which omits the output.

**Fix.** The count continues past such a checkpoint while one of that task's sessions has an uncounted result there. That condition keeps it from reading the whole changelog of each task that never had the output.

**Test.** `AddedOutputTest#resultsOfARolledBackTaskHaltNoOtherTask`.

That fix was incomplete: its test failed after an unrelated change of the schedule, and then with 4 and 7 of 20 scheduler seeds on two builds. The control topic lists only a task's last four sessions. Those scenarios renew sessions often, so the ones from before the rollback had left the list. Four restarts have the same effect. The first guess, the limit below, was wrong: no changelog was truncated after the halt.

**Second fix.** If candidates remain after that pass, the count resumes in each changelog where it stopped, and passes every checkpoint that omits their output. It does so only for outputs whose indexes are retained, so reaching a log start explains no result.

| Option | Outcome |
| --- | --- |
| Always continue, without the list | Not built. After a broker's restart, a canary would read the whole changelogs of tasks that never had the output |
| Continue if the task's list is full | Not built. Most lists are full, so it costs the same |

**Test.** `AddedOutputTest#resultsOfARolledBackTasksUnlistedSessionHaltNoOtherTask` fails with 8 of 8 seeds without it, and 0 of 30 with it. The first test now fails with 0 of 40.

**Cost.** While some tasks lack an output, a real loss in it halts the task only after their changelogs have been read. The task does not run meanwhile.

**Limit.** The former version does not keep the indexes of an output that it does not know. If it has truncated them while the first task was down, that task still halts after an election. This was not reproduced.
