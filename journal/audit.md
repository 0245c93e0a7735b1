# One audit from recorded history

**Problem.** An independent model tester removed only an output's tail. 100 of 300 results were gone, the task ran, and `attest recover` passed. Each check covered one earlier bug, compared only the last transaction, and took a missing marker for an intact one.

**Decision.** A log loses data only at an election, and then only a suffix. So one *anchor* for each output partition (leader epoch, end offset) stands for all earlier results, and `OffsetsForLeaderEpoch` says whether it still holds. An anchor only triggers a search. The verdict comes from the batches, which the existing output indexes locate. Owners store anchors as checkpoints in the changelog.

| Option | Outcome |
| --- | --- |
| Each commit records its predecessor's exact ranges | Not built. It cannot cover the last commit, and the output index already has each transaction's identity and count |
| Checkpoints as commits | Not built. An idle task would extend its hash chain |
| Checkpoints on the control topic or in the group | Not built. Every worker would read all of them, and group metadata holds 4 KiB |
| A header that points to the last checkpoint | Not built. A lost tail or an operator's commit breaks it. A hash of the audited epochs lets an acquisition skip the search instead |
| An anchor for every partition that a task can write | Built, and removed. 2,048 tasks and a stage of 2,048 partitions in one process filled a heap of 5 GB. Tasks now track what they write, and share one lookup for each topic |

**Cost.** An acquisition without an election adds leader epoch lookups beside the tear check's fetch, and no longer reads other producers' output. A round takes four lookups for each tracked partition, and one append if anything changed.

| Verification in a failover of 13 tasks | 0.3.0 | With the audit |
| --- | --- | --- |
| Simulated time, mean and maximum of 156 acquisitions | 4.0 and 14 ms | 2.8 and 6 ms |
| One real broker, median of 11 alternating runs | 42 ms (36 to 127) | 58 ms (31 to 117) |

The audit adds no round trip. The real runs shared four cores with the broker on a saturated machine. Steps that did not change differed as much, such as the barrier's append with 16 and 31 ms, so they bound its CPU time only loosely. After 1 GB of foreign output, the first result followed a kill by 0.55 s instead of 2.5 to 3.5 s.

**Size.** The package has about 4,200 lines, against 1,889 that it replaced, and so misses the goal of less code. Moving the chain's checks onto the shared reader saved 30.

## Wrong guesses

- *A round may advance an anchor's epoch once the confirmed transactions pass.* `models/audit.pml` failed after 41,196 states. A transaction in flight can be lost in that election, and a successor takes it for one of the new epoch. A checkpoint now waits for it (`IGNORE_LATER_WRITES`). The model holds for 10.2 million states, and each of its nine mutations fails within 44,000.
- *An intact transaction proves its producer's earlier ones.* Only within one leader epoch. The named input range was one commit short.
- *A repair adopts every transaction that it names.* The record of a conflict also names one that aborted everywhere, which then counted as lost.
- *Tasks share a lookup if they ask for the same start time.* That time could be in the future, so each task sent its own: 8 million pending calls.
- *An abort marker contradicts a commit.* After a tear it can be the second marker, and a truncation can end between the two. A random event-time job halted on an intact log (seed 1550).
- *The end of a gap locates it.* A stage was truncated between two reads of one search, so the gap ended above cached batches, and deleted results counted as lost.
- *An epoch that ends above the anchor has its results.* A forced election can pick a replica with a longer tail of an earlier epoch. An anchor now also has the epoch of its results, and a leader that lacks it is searched.
- *Another task's write receipt shows that this task's was stored.* A delayed request can replace it, and the control topic can lack the list of the task's own sessions. Each narrower exemption left such a case, so there is none: the changelogs are read, once for each 2^18 candidates.
- *Only an election can explain absent results.* So can a recreated output, if no checkpoint has its topic ID. `recover` then wrote them again after it had printed them as missing.
- *The batch at the last stable offset is the hanging transaction's.* Kafka keeps a transaction open after retention has deleted its records. The search now starts from `DescribeProducers`.
- *The audit stops truncation under frequent restarts.* `TruncationDelayTest` failed for 2 of 12 scheduler seeds. Its workload had implausible timestamps, whose IDs get the brokers' clock and so pinned the rebuild start.

## Lost commits without a receipt

A power loss can remove a session from the changelog, the control topic, the consumer group and `__transaction_state`, and leave its results. The first version then took them for another system's. In shared outputs it read only the last 2^24 offsets, so a task that came back after a rebuild missed them too.

**Decision.** After an unchecked election of its changelog, an acquisition must explain every committed transaction from its recorded offsets on: an output index counts it, or a coordinator lists its producer under another application's ID. A producer that Kafka has forgotten counts as the task's. In shared outputs the search cannot tell which task had a result, so each task with such an election halts.

| Gap | Closed by |
| --- | --- |
| Nothing names the producer | `Log.isForgottenProducer` |
| The limit of 2^24 offsets | An anchor for every shared partition, from one lookup for each worker. Idle tasks and failing processors renew it, so a healthy search covers a round and the downtime |
| The first commits after `recover` | The command records the outputs' ends in its commit, its baseline and a checkpoint. They were empty, and the owner's own record could be lost with its commits |
| Every record after the identity is lost | If the control topic has had an election since that record, the search starts at offset 0 |
| The output has deleted the range to search | The task halts, as for results that expire unaudited. An idle task renews its checkpoint after 10 minutes, and a stopping one always. Stages are exempt |
| The output reuses offsets below the anchor | The search starts at the end of the anchor's epoch, if that is lower |

| Option | Outcome |
| --- | --- |
| Halt for every unknown producer | The documented ACLs hide other systems' IDs. A shared dead-letter topic and one broker restart would halt healthy tasks. So a worker first asks whether it may describe an arbitrary ID |
| Also require an election of the control topic | Not built. No commit waits for the record of its producer IDs, so that record can be absent without one |
| An aborted record in each output that names the session | Not built. It survives whenever the results do, but `read_uncommitted` readers, Kafka's default, would get it, and a failover would take one more transaction |
| Bound the search by timestamps | Not built. Safety would rest on clocks |

**Cost.** In a shared output, that acquisition reads what all tasks have written since its anchor, and their changelogs: about 12 million records for 30 s at 400,000 events/s. Exclusive outputs, the main job's default, cost one partition. If another system's transactional ID has expired after it wrote there, a healthy task halts once.

### What no evidence decides

Both cases need the loss of commits that no disk has, and of their group offsets and write receipts.

**The ACLs hide transactional IDs** ([since fixed](hidden-transactional-ids.md))**.** The changelog has had an election, and an output has a committed transaction whose producer ID neither the control topic nor a visible coordinator entry names. In one history, a power loss removed those records of a session, and the task must halt. In the other, another system wrote it while the brokers restarted, and the task must run. A record in another partition can be lost with the rest, and a result has only its input's headers. A halt would stop healthy tasks at each such restart. With Describe on all transactional IDs, the second history shows its ID.

**Another changelog is truncated** ([since fixed](truncated-output-indexes.md))**.** A task was down for longer than the truncation delay, and its changelog has had an election. A shared output has a transaction from that time, and another task has since deleted that part of its changelog. In one history the deleted index counted all its records. In the other, some were those of this task's lost commit. The index was the only attribution. To keep it, one halted task would have to stop every truncation, and a halt would follow each long rebuild during which a broker restarts.

**Model review.** Agreed for library jobs, and not for the payments job, whose result names its input record. `NamedResultSearch` now decodes the transactions that those searches read. A committed result at or beyond the task's position halts it if it matches the input record there, whoever wrote it. That needs no ACL and no other changelog, and it names the one task. It starts only with a final handover, because an old system writes such results until then.

## Open

- Results that expire before any audit halt the task if an election of the output or of the changelog came between, even a clean one. So do other producers' records that were written and deleted while the task was down. A stopping worker therefore audits once more.
