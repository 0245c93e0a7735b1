# `repin` timed out behind a foreign transaction

An independent tester of the recovery commands deleted the control topic while a foreign transaction was open on the output. `repin` failed after 120 s.

**Cause.** `LaterResults` read the output with `read_committed` past the last stable offset.

**Fix.** That read ends at the last stable offset. Later batches are read with `read_uncommitted`, and count only with a commit marker, so an open transaction hides no result. The lookup in the input has the same bound.

**Test.** The `repin` cases of `ControlTopicRecoveryTest`.
