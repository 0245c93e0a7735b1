# The promise check of 0.4.0

An independent model tester, which wrote none of the product, listed the promises of the brief and the manual. It recorded what clients
sent and received while nodes failed, and checked the record. Its clients and checker are Python with librdkafka 2.0.2, and share no code
with attest or `attest check`. They are not in the repository.

**No run gave a wrong, missing or repeated result, a wrong answer to a query, or a halt.**

## Promises and checks

| Promise | Check |
| --- | --- |
| Each committed input has one effect | Each event has a unique header, which exactly one result must carry. A model of `docs/payments.md` gives its status, total and count |
| Results are in input order, and none is of an aborted transaction | A `read_committed` reader's order equals the input's. No result has the header of an aborted event |
| A result that was read stays | A second read of both topics at the end has the same checksums |
| An old instance commits nothing after its replacement starts | A reader of the changelog finds consecutive commit numbers, and no commit under a claim below that of an earlier barrier |
| A task runs only on verified state | Retries of all ages have the right status after old, empty and damaged disks |
| Only copies without proof are wiped | No deleted copy had been current within the truncation delay, unless a fault had changed its disk |
| An ID is a duplicate exactly within its window | The model, with retries on both sides of the expiry |
| A query is exact, committed, current and complete | Its totals equal the model's at its offset. Its commit is in the changelog, and not below any that the reader had seen before the request. A 404 has no committed payment |
| An intact log causes no halt or exit, and SIGTERM exits with 0 | `attest status` every second, and exit codes |
| The changelog and the snapshots suffice for a rebuild | Every disk is lost after truncations. `snapshot verify`, `get`, `recover` and `verify --deep` run at the end |
| Processing resumes | Within 180 s of each fault, every task runs with a standby, and the backlog is gone |

The checker found each of 12 errors that were planted in a record: a lost, repeated, swapped, aborted, changed or wrong result, an accepted
duplicate, a lost input, a stale, wrong or absent answer, and a commit of an old claim.

Not checked here: network partitions, power loss, TLS, S3, imports, upgrades and library jobs. The reported stall causes were recorded,
but not compared with the faults. The checker does not decode a commit that carries its schema, as each writer's first does. It only counts it.

## Runs

Kafka 4.2.2, 16 partitions, four workers and at times seven, snapshots in a directory, a truncation delay of 90 or 180 s and a window of
4 or 20 minutes. One producer is idempotent; the other is transactional and aborts 15%. Of the events, 15% are retries.

The 20 faults: a kill of one, two or all workers; short and long pauses; SIGTERM; an old, empty, damaged or slow disk; all disks old or empty;
a worker with a tenth of its time; a killed or paused broker, also with a killed or paused worker; three more workers and back; 200,000 events
in one transaction, with a kill or with all workers throttled.

| Build | Brokers | Events/s | Minutes | Faults | Results | Answers | Snapshots | Rotations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bc0dfcc3 | 3 | 2,200 | 70 | 146 | 10,599,848 | 119,264 | 720 | 0 |
| f116e32d | 1 | 1,100 | 39 | 41 | 2,332,884 | 93,426 | 825 | 1 |
| d26905ba | 3 | 2,200 | 10 | 26 | 1,661,253 | 11,303 | 250 | 8 |
| d26905ba, repeated | 3 | 2,200 | 8 | 20 | 1,358,006 | 9,057 | 194 | 4 |

Every changelog partition was truncated in each run. The rotations on d26905ba are too early for the epoch limit; that build also rotates to balance the coordinators. The waits say little: all processes shared seven cores with other tests, at a load average
of 100 to 250 on 32 cores. In the long run the longest was 45 s, with all disks old.

## What went wrong

- **The long run passed no producer rotation.** Two producers take turns, so a rotation needs 56,000 commits of one session: 93 minutes at the default
  interval. One worker had an interval of 5 ms and no faults, but it reached only 15 to 40 commits a second. After 20 minutes a false verdict
  ended its session: it was silent for 304 ms while two others restarted. The second run gave it a failure timeout of 5 s and one broker. It was paused
  right after its rotation, and fenced under the new ID.
- **A client failed.** After 57 minutes, during a broker's pause, the idempotent producer stopped with a fatal sequence error, with several requests
  in flight. Another replaced it two to three minutes later. The last 3,264 events that it had sent lack a record of their acknowledgement, but their results were checked.
- **A reader failed in the first run on d26905ba.** During a broker's pause, the changelog's reader got `OFFSET_OUT_OF_RANGE` for four partitions and stopped
  reading them, probably from their former leader, since this client sends no leader epoch. The checker therefore reported 734 answers whose commits it had not seen,
  all in those partitions. Their totals were right, but fencing and freshness are unchecked there for the last six minutes. The reader now continues at its offsets, and the run was repeated
  without a violation. No reader had that error in it. Later changes to `attest recover` are in neither run.
- **The checker was too strict twice,** and was corrected after it had reported violations. librdkafka acknowledged 39 retried events without an offset; all were
  in the input, unchanged. And `verify --deep` reports `REBUILD` for a copy that is unused and outdated, or whose load was abandoned before its manifest.
  Neither worker had held that task since its disk was emptied.

## Other checks by the same tester

| Check | Outcome |
| --- | --- |
| 20,000 new random event-time jobs under faults (seeds from 500001, bc0dfcc3), and 2,000 of the DSL | None failed. They had 165,647 and 34,956 crashes |
| The 38 mutations `time-*`, `watermark-*`, `epoch-*` and `idle-time-order` | Each was caught: 21 by the random jobs within 65 seeds, and 17 by the test that the patch names |
| 23 failovers with MirrorMaker 2 by `docs/regions.md`, five of them back again. Either topic's mirror lagged, mirrors and restores were killed, and producers switched early or resent with timestamps | 22 were exact without a plan. One printed the documented loss for a resend in order with timestamps; 21 resends then had no `duplicate` result, and the totals were exact |
| 46 runs of random damage on one real broker, on four builds from bc0dfcc3 to 56749545 | Each recovered. 16 printed no loss and were exact; no other had a difference of a kind that was not printed |
| 100 runs of the scripts for earlier bugs on 24f8e1f2, without their controls; the 25 about outputs, lost data and recovery again on 56749545 | 95 passed, five gave no verdict, and none showed its bug. The 25 passed again |

The damage runs cut the tails of the input, output, changelog, control, import and Kafka's internal topics, deleted and trimmed topics, and replaced
disks, two to five at once. They then followed the runbook, accepted every plan, sent every payment again and deleted all disks. A difference passed if a
plan had printed its kind, so they do not check every printed range. The final totals always had to be exact, unless a plan had printed missing imports.

| Script without a verdict | Cause | Adapted copy |
| --- | --- | --- |
| A mirror after a takeover | The known refusal of the import topic's offset | Exact with `--results-match` |
| A second import with another partitioner | The known refusal | Its variant with `any` passed |
| A cut-over with a halted task | `cutover` needs `--imports` | Passed with it, and with 35 s instead of 15 for the halt |
| A restore after a payment without a timestamp | It starts two applications on one input and output at once. The one without `--await-cutover` is refused if it is second, as a run in that order showed | Passed when it was repeated |
| A hold of level 1 | It needs 0.1.0 beside this release | |

Two more need Kafka 4.1 or feature level 1, and were not run.
