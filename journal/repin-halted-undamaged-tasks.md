# `repin` halted undamaged tasks

An independent tester of the recovery commands lost one task's changelog tail and the control topic. `resume` refused another task, whose results had expired.

**Cause.** `LaterResults` marked every task with a commit as diverged.

**Failed attempt, undone.** It omitted a task whose positions are at the end of each current input. Another independent model tester showed that this also holds for a task whose input has lost its tail too. With a shared output and an empty disk, that task wrote a total of 3 instead of 8.

**Fix.** That counterexample needs a shared output, in which another task's result hides the last one. A task with an output partition of its own is omitted if that partition ends with a result below its position, or has no result and can have deleted none of its unread input. If it has unread input and all its results have expired, nothing excludes later ones, and the plan says so.

**Test.** `RestoreSuccessionIT#laterResultHaltsNoTaskThatHasReadItsWholeInput`.
