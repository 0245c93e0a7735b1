# Which changelog of a store is this application's?

A store's objects are named by application ID and changelog. Release 0.4.0 took every changelog under its ID for its own history, and ordered unrelated ones by the time of their last snapshots. A model tester showed [a foreign erasure](foreign-tombstone.md) and [foreign snapshots](foreign-snapshots.md) in use.

| Option | Outcome |
| --- | --- |
| A lineage ID in each manifest and tombstone | A new format, and the snapshots of 0.4.0 lack it. After the loss of both topics, nothing in Kafka would have it either |
| Select what fits the mirror | An idle environment's empty snapshot fits every mirror |
| Refuse whenever the store has two changelogs that no manifest connects | A reset, a recovery from disks and a lost control topic all leave such pairs, so ordinary failovers would need an option |
| **Use what the log names, and else the only changelog without a successor** | Chosen. It needs no new field |

Time still orders two changelogs of one Kafka cluster, because a cluster has one at a time. Their retained snapshots must not overlap, since two clusters from one image can share an ID. Anything else is a refusal that names `--changelog`.

A restore of 0.4.0 recorded every changelog in the store as replaced. So the recorded predecessors are only candidates: the same rules select one at each step, and the lineage ends where two fit.

**Wrong guess.** That a task has its first commit when the command starts. A failback from this cluster's own snapshots did not wait for it, found no waiting task, and exited with 0 without a state. `--source-stopped` now waits for each task.

**A bug of the first version.** It recorded the predecessors in the order of their IDs. A command that was killed between two records then took the older changelog for the newest, and printed a false loss. A soak of failovers with killed commands found it. The newest is now recorded first (`SnapshotLineageTest.interruptedFailoverKeepsTheNewestChangelog`).

**Cost.** One manifest and one takeover record are read for each changelog. **Remainder.** If the store has only another environment's snapshots, a failover cannot tell.
