# The restore of an export missed an import in a former import topic

**Found by** a model tester. After an export and an import, the application got a new import topic through a failover, a restore or a reset. The export's `cutover` printed no loss, and all 20 retries of imported IDs were accepted.

**Cause.** The export had an offset of the import topic, but not its ID, so the check audited the new topic with the old one's offsets, and found no rows.

**Fix.** `positions.csv` has the ID. With another topic, the imports count as unknown, which needs an acceptance.

**Test.** `RestoreSimulationTest.importsAreUnknownOnceTheExportedApplicationHasAnotherImportTopic`.

**An export of 0.4.0** has no ID. Taking its imports for unknown would make every such restore need an acceptance, which operators would learn to give unread.
But an export is not older than its stream time, and the control topic shows when the import topic was first pinned. If that is later, the imports count as unknown. An export from a backfill, or from before a repin whose earlier identity record is compacted, then needs an acceptance without a loss. Tests: `importsAreUnknownAlthoughTheBackupLacksTheImportTopicId` and `backupWithoutTheImportTopicIdIsExactIfThatTopicIsOlder`.
