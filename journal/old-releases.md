# No tasks below feature level 3

**Problem.** 0.3.0 could run beside 0.1.0 and 0.2.0. That needed a second writer of most control records, sessions with one
producer, a second truncation, a control record for what a version 1 commit cannot hold, and level branches in about 25 runtime
files. It also kept wrong results that no change could fix, because those releases check neither a tear nor a gap.

**Decision.** Below level 3, a starting worker:

1. checks its topics and its definition, so that a misconfigured worker cannot end the rollback;
2. is refused if the level is held, or if an older worker sends a heartbeat. Silence counts only between its own acknowledged
   appends: at once if all workers have announced their exit, and otherwise after 10 s;
3. fences every session of the application;
4. raises the level, and fences the claims that an older worker has appended meanwhile.

Step 2 only prevents an operator's mistake. A paused worker passes it, so safety rests on steps 3 and 4 (`NO_UPGRADE_FENCE` in
`models/claims.pml`, which treats both as one step).

| Rejected | Why |
| --- | --- |
| An upgrade through 0.3.0 | Stored data must open directly |
| A command that raises the level | One more step, with the same checks |
| Waiting for absent workers | After a stop of all workers, each one is absent |
| Leaving the fences to the acquisitions | They miss an older owner [whose claim is lost](lost-claim.md) |
| Every worker fences all sessions at once | By estimate, 160 workers with four threads leave 70,000 sessions in 7 days. A worker therefore waits 30 s for each one before it in the roster, up to 5 minutes, and stops when the level rises. This was not measured at that scale |

**Cost.** The upgrade from these releases stops processing. The fence also ends each new worker's first session. The store keeps
its encoder of version 1, because a recovery command can commit below level 3, and a replay writes version 1 manifests.

**Tests.** `FeatureLevelTest`, and `StoredDataUpgradeIT` with both real releases under load: refusal, SIGTERM, SIGKILL, and a
paused worker that resumes. Simulation tests used to create level 1 data with a hold. They now load topics that 0.3.0 wrote
(`ClusterFixture`).

## Wrong guesses

- **A failed check keeps a worker out.** It joined in order to report its fault, and its placements of version 2 would have
  replaced those of the running older workers for good.
- **`repin` may hold any level below the latest.** Without a commit it found no level, and its hold then refused every worker.
- **One fence before the raise suffices.** A model reviewer noticed that a worker can resume between the fence and the level record.
- **Committed records make a fixture.** A rebuild also needs the log start, and a write receipt names producer IDs.

## An input that 0.2.0 rolled back at level 1

[That halt](recreated-input-at-level-1.md) remains for stored data; this release cannot create the state. Two histories leave the
same records: the topic has kept 1 processed and 2 new records, or it was recreated and has 3 new ones. The first must continue at
offset 1, the second at 0. The commit has no topic ID, the rollback has deleted the identity record, 0.2.0 publishes the position
into either topic, and producers choose the timestamps. Nothing can be recorded now, because the recreation can precede the
upgrade. Each default repeats or loses results in the other history.

## A paused worker of 0.3.0 meets level 4

**Symptom.** `RollingUpgradeIT` resumed a worker of 0.3.0 after the level had risen. It halted with "store '(binary text)' has the
unknown kind 248".

**Cause.** Level 4 stored its typed fields as an attribute whose value is no string. The wrong guess was that the level keeps older
workers away from such records, but a resumed worker reads its changelogs and the control topic in any order. It parsed the fields
as names. Depending on their random bytes, it reports a newer format, which halts its own copy, or a damaged changelog, which halts
the task on all workers.

| Option | Result |
| --- | --- |
| Fields in a valid attribute | 0.3.0 would accept the record, and apply changes whose meaning it does not know |
| Format version 3 | The same refusal, but the version seeds the hash and selects the layout of all files |
| A store definition of an unknown kind (chosen) | 0.3.0 refuses it as a newer format, in commit records and in manifests, and names "#feature level 4" |

**Test.** `SchemaCodecTest`, and the final check of the logs in `RollingUpgradeIT`.

**Model review.** Agreed. Leader epochs start at 0 in both topics, and no request returns a topic's creation time. The halt is the safe
default, and `UnknownInputIdTest` covers both ways on.
