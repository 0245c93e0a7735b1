# `recover skip` refused a record of a buffered stage

Found by an independent model tester, in the fix for uneven source tasks: a stage's processor threw, and both `skip` and `dead-letter` answered "already processed". The halt had no way on.

**Cause.** The commands compared the offset with the task's position, which for such a stage only says what is buffered.

**Fix.** They use the offset below which all records are processed. It costs nothing.

**Test.** `FailedRecordIT#operatorRemovesFailedRecordsOfABufferedStage`.
