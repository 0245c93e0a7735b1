# A waiting region's history returned in a later recovery

A model tester found this on real brokers, before the stored contexts were released.

**Symptom.** A waiting region tried a version with a new store, and rolled it back. After a failover, that version was deployed, and counted to 50. The control topic was then lost. `attest restore` printed no loss, and the next count was 1.

**Cause.** The objects below `contexts/` were named by the length of their history, and a recovery took the longest one that continued the state's. But a failover replaces the waiting region's history by a shorter one. The object with the addition and its rollback stayed, and seemed to follow the real addition.

**Fix.** A context names its control topic and the epoch of the agreement. Of each control topic, only the last epoch counts. The epoch alone would not do, because it begins again in a recreated topic. Deleting the outdated objects was rejected: a slow former coordinator could delete a newer one, and a replica need not copy deletions.

**Cost.** One small object for each agreement, instead of each version.

**Test.** `StateContextTest.waitingRegionsOwnHistoryDoesNotReturnInALaterRecovery`.
