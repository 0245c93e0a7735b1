# A reseeded state must prove that it is complete

**Problem.** In 20,000 seeds of [generated damage](generated-damage.md), the state lacked input in five, and no plan had printed that. Each earlier campaign had found such cases too, and each got a check of its own.

**Cause.** A plan compared an old state with the input's *present* history: the last result, and the records from the position up to it. Where that comparison found nothing, the plan was exact. But the commits after that state can have read another history, which the comparison never sees:

| Other history | Why it was silent |
| --- | --- |
| A lost tail whose offsets were used again | The search for results ended at the first offset that did not decrease. If the state ended just at the divergence and the replayed payments were other merchants', the replay matched too. Otherwise the printed range ended at the last result, below the lost ones |
| A former topic, or deleted offsets, of an input that the state had not started | Only a position carries a topic ID, and only a position can be out of range |
| A lost tail of the import topic | An earlier resume had kept those imports in the state, and had superseded the evidence of their loss |
| All of it: a cut-over after the loss of every topic | `--await-cutover` leaves the search of the output to the cut-over, which counted only results whose payments it found |

| Option | Outcome |
| --- | --- |
| A further case in the position plan for each seed | Rejected. That list had not converged in five campaigns |
| An unbounded loss after lost commits and any election of an input | Rejected. Every rolling restart of the brokers has such elections, so every reseed would need an acceptance, and operators would stop reading them |
| **Enumerate the ways in which an input can have had other records, and print a loss unless evidence excludes each** | Chosen (`StateCoverage`). A log changes only by a recreation, a deletion at its start, or an election, so the list is closed |

For payments, the output excludes a lost tail: every result after the state must match the record at its offset. The unmatched ones bound the loss exactly. If those results have expired, or the output can have been recreated, an election makes it unbounded. Imports have no results, so there an election suffices, but only once a resume or a later import has replaced the evidence. A cut-over with neither imports nor a group needs an acceptance if the first or last result of an output partition is of a payment that it will not read.

**Cost.** A resume after lost commits reads one more result if the offsets ascend. A state that ends exactly at a divergence and does have the lost tail gets a false loss, since its position no longer shows that tail.

## Other causes

| Cause | Fix |
| --- | --- |
| Before its first checkpoint, a task skipped the search of a shared output if the control topic had had no election. A recreated one has had none | The control topic also counts as incomplete if it lists no producer of a task that has a commit |
| A standby was ahead of an idle changelog. Only a barrier could show that, so it stayed in `RESTORING` | After 10 s it appends a probe record. A fetched end would not do, since a deposed leader reports a stale one |
| A search for lost results reached the deleted start of the changelog, and reported a suspected loss as proven | Only audited results that are absent prove a loss there |
| A coordinator forgot a session whose repair was open. That has only an output index in the changelog, so nothing identified it, and every acquisition waited for its barrier | An output index identifies a session, as a commit record does |
| Aborted results of lost commits were searched for only if the input had kept its topic ID | For a former topic, the offsets between two results around an abort or an election are a loss, although they can be markers |
| Suspected lost commits kept a tear from being repaired, and the audit then reported its aborted records as lost results | The finding that prevents the repair is the halt's cause |
| A commit had lost its output index, and its output only the marker. No record was missing, so the audit passed, and a recovery aborted the results silently | Without an index, a leader epoch that ends just after the last record is a suspected loss |

These were the simulation's:

- A commit's input was taken from its worker's latest fetches, which a lost input tail can replace before the commit is decided. A copy of the fetches at a tear fixed one seed, and the next had a second cursor instead. The topic ID and the leader epoch of the commit's position now select them.
- An unread record was required although its mirror had lost it, like any lost tail.
- The operator corrected only slow clocks. A fast worker kept the time of a former, slow majority, since no other majority formed.
- The adoption of a snapshot continued the state of its parent commit instead of the snapshot's.
- A copy of 3.5 MB needs 175 s at the simulated limit of 20 kB/s, and the run ended after 150 s. This was also the undiagnosed transfer of an earlier campaign.
- A changelog counted as damaged although a snapshot covered its deleted start. The store also became unavailable while a copy still needed a snapshot.

## Campaigns

Counts with "about" are of stopped campaigns, estimated from their CPU time. Dense runs used a modified generator with more coinciding damage.

| Commit | Mode | First seed | Runs | Failed seeds |
| --- | --- | --- | --- | --- |
| bc0dfcc3 | Damage | 1000000, 1010000 | about 5,000 | 1000816, 1002784, 1010090, 1011592 |
| 0e84c363 | Dense damage | 3000000, 3010000 | 3,450 | 3010083, 3011298, 3011421, 3011598, 3011874 |
| 0e84c363 | Dense damage, snapshots | 3100000 | 2,000 | 3100004, 3100038, 3101400, 3101542, 3101872 |
| 0e84c363 | Plain | 1200000 | 2,000 | None |
| 0e84c363 | Snapshots | 1200000 | 2,000 | None |
| 5e376b30 | Damage | 1100000 | about 4,000 | 1110084 |
| dc5ef539 | Damage | 1300000 | about 7,000 | 1301352, 1305183, 1306038, 1307005 |
| 02b6deef | Damage | 1400000 | about 6,500 | 1400595, 1400834, 1406088 |
| 01d11d46 | Damage | 1500000 | 6,026 | 1503268, 1505698 |
| 01d11d46 | Damage, snapshots | 1600000 | 1,597 | 1600353, 1600414, 1600691, 1601455 |
| 0b3f669e | Damage | 1700000 | 300 | None |

All are fixed but 1505698, which is the [open second halt](incomplete-evidence.md#campaigns) for the records of a stage. No campaign of 20,000 seeds has passed.

**Wrong guess.** The lost tail was listed as a range that is too short. A directed test showed that it could be entirely silent.

**Tests.** `StateCoverageTest`, `StandbyAheadTest`, `AdoptionHistoryTest`, and cases in `MigrationSimulationTest`, `OrphanResultTest`, `OutputAuditTest`, `SharedOutputLossTest` and `ResultOracleTest`.
