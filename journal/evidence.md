# What the disk's evidence says

**Problem.** After a crash, a task must know whether its files equal a committed state. If one uncommitted payment ID survives, the replayed payment looks like a duplicate and is dropped silently. At 400,000 events/s with background flushes, nearly every crash would catch some.

| Option | Used by | Why not, or why |
| --- | --- | --- |
| Let uncommitted writes reach disk; keep a clean-shutdown marker; wipe without it | Kafka Streams by default | Every crash rebuilds: a 251 s stall against 5.3-5.7 s, in a prototype run that predates the product (100 M IDs). The marker's meaning depends on the phase, which broke in KAFKA-10362, KAFKA-9891 and KAFKA-16017 |
| Tag writes with their transaction and roll back | RocksDB's write-unprepared mode | Pays only for transactions larger than memory. Ours hold about 250 events per worker. It adds a visibility check to every read |
| Keep uncommitted writes in memory; evidence is a changelog offset | Kafka Streams with transactional stores, Quix Streams | An offset is not an identity: another cluster's disk, a recreated topic and a truncated, regrown log all pass |
| **Keep uncommitted writes in memory; evidence is a commit hash, checked against a hash chain in the log** | chosen | Nothing on disk depends on a phase, so no transition has to invalidate anything |

The requirement was to make evidence invalid the moment a task can write uncommitted data. We removed that moment: the store's only write method takes a record that Kafka has confirmed. What does end with the phase is the permission to run, which lives in memory.

## Decisions made while writing the runtime

- **The owner claims first and restores afterwards.** The alternative was to claim only once a copy is caught up. That needs a second way to reach a verdict, because only a reader behind its own barrier may accuse the log: a copy that is ahead of the log, or a log that cannot rebuild, would never count as caught up. Claiming first also fences the dead owner at once, and an owner without transactions gives its claim back in one append.
- **A wipe waits for `RebuildStartSearch`.** A damaged or outdated copy can still be the last copy. The search reads the end of the changelog, which also lets a rebuild skip the hour of records that is kept only for returning disks.
- **"The log start is past the rebuild start" needs the same finding twice.** The start and end offsets come from two requests, and an owner can commit and truncate between them.
- **"Ahead of the log" compares the barrier with the commit held before the barrier was sent.** The first draft compared it with the current commit, which accuses an intact log when a paused claimer wakes and reads its successor's commits.
- **A task with no commit on the log or the disk is `REUSE`,** not `REBUILD`: nothing is rebuilt. The first commit asks for a checkpoint at once, so that a kill in the first checkpoint interval finds a manifest.
- **Known damage survives closing the store.** The first draft forgot it. A second corruption within the backoff period then halted the copy, reopened it as intact (opening reads no data block), and hit the same block again, for ever.
- **Truncation samples the rebuild start of the checkpoint, in memory.** A stateless rule, "keep the last hour by timestamp", was considered. For a quiet task it deletes the commit that the manifest names as soon as one newer commit exists, and it lets the log start chase a running rebuild. The cost of samples: a restart postpones one truncation by up to the delay.
