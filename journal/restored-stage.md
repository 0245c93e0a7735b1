# A restore misjudged whether the job has a stage

**Found by** a model tester on real brokers.

**How it showed.** A stage was added after the snapshot. The restore was accepted, and the counts were 1,110 instead of 610. After the rollback of a stage, every restore was refused.

**Cause.** The check looked for a position in a topic that the task writes. A new stage has none in the snapshot, and a removed one keeps it.

**Fix.** It reads the definition in the snapshot, and the agreed one. The refusal of an added stage names a way on without disks: delete its topic, and start a version that drops it.

**Tests.** `StateContextTest`, which takes that way on.
