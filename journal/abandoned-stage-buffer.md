# Abandoned stage records returned

**Found by** a test of a lead: a stage was removed by deleting its topic and added again, and an old record got a result after newer ones.

**Cause.** The buffer outlived the topic.

**Fix.** A version with a new topic of that name empties the buffer first. The advice to delete the topic names the buffered records.

**Test.** `StageRollbackTest`.

**Cost.** None. The first fix missed [idle tasks](abandoned-stage-buffer-of-idle-task.md).
