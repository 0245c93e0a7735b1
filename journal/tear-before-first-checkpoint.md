# A tear before the first audit checkpoint

**Found by** generated damage with snapshots: seed 7002562 of 0.4.0. A result repeated after only an output and a stage were trimmed. **The product was wrong,** and snapshots had no part in it.

**Cause.** The transaction committed in the output and aborted in the changelog, and the output then deleted the records and the marker. `MarkerComparison` reports such an unknown outcome only if a checkpoint precedes the transaction. Faults had kept the task from its first one, and "no checkpoint" passed as "audited".

**Fix.** Without a checkpoint every outcome is unaudited. Only the history of a release without checkpoints is exempt. In an exclusive output, the commit's header still excludes deleted offsets below its records.

**Test.** `TornTransactionTest#tearBeforeTheFirstCheckpointWhoseMarkerIsDeletedHaltsTheTask`.

**Cost.** A task can halt needlessly if three things coincide: a crash before its first checkpoint, about a second after its first start; an election of the coordinator; and a shared output that has deleted records and has no marker of that transaction.
