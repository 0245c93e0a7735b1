# An unread handover started a recreated input

The model that bound the handover attribute to its topic reported this gap. A held task with an unread handover record started a recreated input at the former offsets.

**Cause.** The record has no topic ID, and `repin` halted only tasks with a position.

**Fix.** `repin` halts such a task, and `resume` refuses until its import partition is moved past the record. A topic ID in the record was not chosen: it would not cover the records of 0.2.0.

**Test.** `HandoverRecoveryTest.unreadHandoverDoesNotStartARecreatedInput`.

The damage campaign met the refusal after a restore (`--snapshots`, seed 33000274), whose operator lacks the way on. With a change that moves the import partition, resumes the task and repeats the cut-over, that run ended with no unprinted loss. The change was withdrawn, because it would also have excused a false refusal.
