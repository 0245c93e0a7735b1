# A failover gave snapshots of level 5 to workers of 0.4.0

A model tester found this on real brokers, with the first region upgraded and the waiting one not yet.

**Symptom.** The workers of 0.4.0 loaded the snapshots, and their replay differed at payments that only level 5 accepts. The command then raised the level under them, so that they halted, and offered a plan to accept the wrong state.

**Cause.** A failover required level 4 of the cluster, whatever the snapshots had. It checked the workers only if it had to replace the history of definitions.

**Fix.** The adoption of a snapshot of level 5 raises the level as a printed step. While a worker is below that level, the command refuses before it changes anything.

**Cost.** The waiting region must be upgraded first, or during the failover. That holds for workers with `max.feature.level=4` too, because a rollback would read the same state.

**Test.** `StateContextTest.failoverIsRefusedWhileAWorkerCannotReadTheSnapshotsLevel`.
