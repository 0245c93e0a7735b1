# A second restore of one backup repeated results

An independent model tester restored a backup twice, the second time with `--start-from-group` of the first restored application. That one kept writing, and 620 payments had up to 880 results.

**Cause.** `cutover` took a group for an attest application's only if the backup named it. So it neither fenced that application nor continued after its last results.

**Fix.** It does both, and compares the totals, for every group that has an import topic. This needs that application's ACLs.

**Open.** The command does not find the first restored application unless the option names it, and does not check that application's imports.

**Test.** `RestoreReplayIT`.
