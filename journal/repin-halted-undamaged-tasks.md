# `repin` halted undamaged tasks

An independent tester of the recovery commands lost one task's changelog tail and the control topic. `resume` refused another task, whose results had expired.

**Cause.** `LaterResults` marked every task with a commit as diverged.

**Fix.** It omits a task whose positions are at the end of each current input. No result can be later than that state.

**Test.** `RestoreSuccessionIT#laterResultHaltsNoTaskThatHasReadItsWholeInput`.

**Cost.** A task with unread input and no retained result still needs `--results-match`, because the results of that input can have expired.
