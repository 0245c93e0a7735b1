# Imports into a resumed application timed out

**Found by** an independent tester of the operator commands, after a restore with `--start-from-group`, a reset of the successor and `recover resume`. Results stayed exact.

**Cause.** The member `attest-fence` stayed in the resumed application's consumer group for 30 minutes. Its tasks could not publish their offsets, for which `import` waits.

**Fix.** Before it clears the halts of a cut-over, `resume` removes that member, unless a successor still exists.

**Test.** `RestoreLimitsIT#resumeReleasesTheGroupFenceOfAResetSuccessor`.
