# `resume` skipped deleted input of an idle task

An independent tester of the recovery commands upgraded from 0.1.0 and deleted the control topic. Retention deleted 5 payments of a task at offset 0. `resume` skipped them and exited with 0.

**Cause.** Offset 0 of an unknown topic ID counts as a position of a former topic, which moves to the log start.

**Fix.** `resume` and `move-input` refuse to move offset 0 of a former topic if the log start is above 0. `--skip-results` continues without the deleted records.

**Test.** `ControlTopicRecoveryTest#deletedRecordsAfterOffset0OfAnUnknownTopicIdNeedConfirmation`.
