# An import failed with the refusal of another cluster

Found by a model tester. After a failover, a valid import exited with 1, and named an overflow that had long been corrected.

**Cause.** The ledger's refusal has an offset of the import topic, which the command compared with offsets of the new one.

**Fix.** A marker whose offset does not follow the ledger's ends the refusal. That covers a recreated import topic too.

**Test.** `MirroredTotalsTest.refusalEndsWithItsImportTopic`.
