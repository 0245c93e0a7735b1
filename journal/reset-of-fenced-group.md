# `reset` of a replaced application gave no cause

**Found by** a test of `attest reset` after a cut-over with `--start-from-group`. It failed with only "The group is not empty."

**Cause.** The cut-over's fence is the member `attest-fence` of the replaced application's consumer group, and Kafka deletes no group with a member. By then `reset` had already cleared the state flag.

**Fix.** Before any change, and in a dry run, `reset` describes the group. It names the members, and for the fence the command that releases it. It does not release the fence itself, because `cutover --release-group` first checks that the successor has no pending handover.

**Test.** `RestoreGuardIT#resetOfAReplacedApplicationNamesTheFenceAndSucceedsAfterItsRelease`.
