# Going back to a replaced application undid its successor's erasure

**Found by** a model tester on real brokers.

**How it showed.** An application restored another's export, and erased a merchant. After its reset, `recover resume` continued the former application without a printed loss, and the merchant had its total again. A confirmed import was lost in the same way if the successor had once lost its control topic.

**Cause.** The reset compared only the recorded imports of both applications. It ignored tombstones, and took a lost history for one without imports.

**Fix.** The reset also notes a tombstone. If the successor's record of its predecessors is gone, it notes any row of the import topic that no recorded command explains. The resume then refuses, as for a missing import.

Repeating the erasure is impossible, because a tombstone's hash depends on the application ID. The halt keeps its one note for both cases, because release 0.4.0 could not read a new one.

**Tests.** `MigrationSimulationTest.resetTellsThePredecessorWhatItCanLack`.

**Cost.** After a lost control topic, the resume needs an acceptance even if the successor has imported only the export.
