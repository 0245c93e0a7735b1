# A run of version 1 was trusted on its manifest

**Found by** the developer of [the expiry audit](omitted-version-1-runs.md).

**How it showed.** A manifest with a valid checksum named a foreign file of the same size. The copy accepted writes, before and after its migration.

**Cause.** A file of version 1 has no label that binds it to its digests.

**Fix.** After each open, such runs are scanned before the first write; above 65,536 entries, in the background. Key-value runs are merged into a labeled one after the migration, since they never expire.

**Cost.** At feature level 1, and for a set until its old runs have expired or been merged, a restart reads those runs before their task runs. A standby applies no commits meanwhile. This was not measured.

**Tests.** `WrongRunsTest.foreignRunOfVersion1IsFoundBeforeTheFirstWrite`, `migrationReplacesKeyValueRunsThatHaveNoLabel`, `UnlabeledRunsTest`.
