# Abandoned stage records returned after an idle rollback

**Found by** an independent model tester: a stage was removed by deleting its topic and added again, and its task halted on a record of the deleted topic.

**Cause.** The version without the stage marked the buffer only in a commit, and an idle task makes none.

**Fix.** Buffered records without a position are abandoned, because only the recreation of a topic removes its position. The mark now only covers the commits that discard them.

**Test.** `StageRollbackTest`.

**Cost.** None.
