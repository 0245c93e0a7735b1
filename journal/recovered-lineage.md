# A changelog without snapshots dropped out of an application's history

**Found by** the [generator of an application's life](life-generator.md), in its first 150 seeds.

**How it showed.** Each case needs a changelog that has no snapshot yet, because the store refuses them or the next loss comes first.

| History | Result |
| --- | --- |
| `recover` from disks, an erasure, a failover or a restore | The erased data returned. A library job printed no loss |
| `recover` from disks, then a restore | The command asked for `--changelog`, or a task halted on the former disk |
| A restore or a failover, a lost control topic, a failover | The command asked for `--changelog` |
| A failover, a dropped store, a removed input or a start position, another failover | The store returned, or the state lacked records or had too many, without a printed loss |
| A failover, an erasure, another failover whose command is killed and repeated | The erasure was taken for that of a withdrawn takeover |

**Cause.** Workers copy the predecessors of their changelog from the control topic into each stored object. Only `restore` wrote them there, and nothing restored them with that topic. The stored definitions of another cluster were never used, because they can be a drill's. And a failover replaced the takeover object, which alone named the cluster in between, before it had recorded what it had read from it.

**Fix.** A resume records the changelog of a reseeded state, and a repin takes the predecessors from the stored contexts (`ChangelogSuccession`). A restore finds the successors of its snapshots in those contexts too, not only in tombstones. A failover uses the definitions of the successors whose tombstones it uses, and writes the takeover after its predecessors.

**Wrong guess.** The reseed seemed the natural step for that record. But a worker sets a replaced copy aside unless its task is halted, and a task whose disk comes later need not be halted yet. So the record waits until every task has a commit.

**Cost.** With a snapshot store, or [before any worker has joined](repeated-recoveries.md), a worker now moves a disk's copies of the former changelog to `set-aside/` by itself if `recover` was not run on that disk. It used to halt them.

**Tests.** In `StateContextTest`: `failoverRepeatsAnErasureThatFollowedARecoveryFromDisks`, `restoreSetsAsideTheDiskOfARecoveredChangelogWithoutSnapshots`, `repinRestoresThePredecessorsOfTheChangelog`, `dropInARegionWithoutSnapshotsIsKnownToTheNextFailover` and `interruptedFailoverKeepsTheErasureOfARegionWithoutSnapshots`.
