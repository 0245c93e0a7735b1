# Repin hid a commit that it could not decode

An independent model tester lost a changelog's tail with a schema, recreated the input, and ran `repin` and `reseed` with an older disk. 218 payments were accepted twice.

**Cause.** Only `move-input` and `reseed` looked for an undecoded last commit. `repin` and `resume` appended a child of the last readable one, after which the older disk looked current.

**Fix.** The one method that commits positions makes the check. `repin` leaves such a task's positions to the reseed, and `resume` refuses it.

**Test.** `RecoveryActionsTest.repinAndResumeDoNotHideTheCommitWithoutASchema`.
