# `repin` halted undamaged tasks

An independent tester of the recovery commands lost one task's changelog tail and the control topic. `resume` refused another task, whose results had expired.

**Cause.** `LaterResults` marked every task with a commit as diverged.

**Failed attempt, undone.** It omitted a task whose positions are at the end of each current input. Another independent model tester showed that this also holds for a task whose input has lost its tail too. With a shared output and an empty disk, that task wrote a total of 3 instead of 8.

**Test.** `RestoreSuccessionIT#laterResultHaltsNoTaskThatHasReadItsWholeInput`, marked `@KnownBug`.

**Still open.** An undamaged task without a retained result needs `--results-match`.
