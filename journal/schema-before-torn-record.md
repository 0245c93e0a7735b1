# A commit after a torn record counted as lacking its schema

`RecoveryActionsTest.reseedAppliesTheCommitThatFollowsATornOne` failed after unrelated changes: `resume` refused a readable commit.

**Cause.** A reader that goes back for a schema passed the torn record, and its parts made the requested commit fail.

**Fix.** The reader discards incomplete parts when it reaches the requested commit.
