# Deleted evidence counted as intact

**Problem.** 8,000 seeds of generated damage had seven runs in which results went missing or were repeated, and neither a halt nor a plan said so. Two more cases were known from reading the audit. In most, a search had reached the start of a log, and took that for the end of the history.

| Cause | Rule now | Test |
| --- | --- | --- |
| The changelog was truncated past its last checkpoint, and an output lost its tail. No index was left to compare | The deleted commits count as writes to every output. An election that no remaining commit states as audited halts the task | `OutputAuditTest` |
| A changelog lost its checkpoint with its tail, after that checkpoint had permitted a truncation. Its gap then explained every orphan result | Only a gap that a checkpoint covers explains one | `OrphanResultTest` |
| A stage was exempt from the check for expired results of lost commits, since its own task truncates it | That truncation waits until every task's checkpoint is above it, and the exemption is gone | `StageOrphanTest` |
| A payments task before its takeover ignored results that name their input, because the old system writes them too | They count from the offset of an unread takeover in the import topic, or of the old group | `LostTakeoverTest` |
| A worker with `--start-from-group` used the first start's filter, which after that start calls every result the old system's. The search then concluded that each orphan was another task's | The audit parses results without that filter | `OrphanResultTest` |
| `attest recover` applied the payments format to any job. No record of a library job matched, with the same conclusion | It uses the format only for a job with the payments stores | `StageOrphanTest` |
| An intact transaction ended the search if no earlier checkpoint existed. The other producer's lost marker behind it was not restored, and `recover` aborted that transaction | The search continues to the log start | `OutputAuditTest` |
| The changelog lost a repair and its receipt. The next owner repaired the tear again before it searched the outputs | After an election the search comes first, also in `recover` | `TornTransactionTest` |
| An input was recreated, and the changelog lost the commits that had taken it over. Only a move of a position printed that loss | The repin prints it if an election follows the last commit | `HandoverRecoveryTest` |
| The changelog lost a transaction's index but not its commit record, and the coordinator wrote the marker again. The commit looked as if it had no results | The commit's header counts its output partitions. Writing the index first would do too, but readers of every release start at the commit's offset | `OutputAuditTest` |
| A repin after the loss of the control topic wrote a new identity record. A task that had lost every commit, but not its first barrier, then looked new | That repin halts every task without a commit | `OrphanResultTest` |
| An owner wrote to a recreated output and crashed. Its successor saw the former topic ID in the checkpoint, and inherited no writes | It does if the last commit has the current ID | `OutputAuditTest` |
| After the loss of everything, workers that await a cut-over skip the check of a first start. `cutover --positions` then knew no predecessor, and read no output | It reads the end of its own output, and prints results beyond the positions as a repeat | `MigrationSimulationTest` |
| The same loss spared the import topic. Its takeover applied again, without any command | A takeover that precedes the first start halts every task. Other records do not, since an import can begin before that start | `LostTakeoverTest` |
| A task lost every commit and its first baseline, and its results had expired. Without a baseline, no range was checked for expiry | After elections of both the changelog and the control topic, the range starts at offset 0. A task without a checkpoint holds back the truncation of stages, or one that had never run would halt | `OrphanResultTest`, `StageOrphanTest` |

A deletion by an owner can overtake a slow reader. So a gap counts as damage only after a second read, from the changelog's present end, has found no checkpoint above it.

**Cost.** An idle task with a stage appends a checkpoint in each round in which the stage has grown, not every 10 minutes. Any halted task now holds back the truncation of stages. A truncation by another client and a clean election of an output, both within one round, halt a task that has lost nothing. So do those two elections before a task's first acquisition, if its output does not start at offset 0.

| Option | Outcome |
| --- | --- |
| Let the truncating worker append the idle tasks' checkpoints | Not built. It cannot wait for their transactions in flight, so its high watermarks could be too high |
| Block a stage's truncation only while a changelog has an unchecked election | Not built. It misses a loss that follows the truncation |
| Repeat the search for named results at the takeover | Not built. Commits in between move the baseline past those results |
| Let another changelog explain an orphan only if the control topic lists that producer for it | Not built. The list is bounded and can lack a session, so it would help in short simulations alone |

Two of the seven runs remain. They had a truncation delay of 0, and so met the [assumption](audit.md#what-no-evidence-decides) that another changelog reaches back to a task's last checkpoint. The simulation now ends such a run at its first repeat, and counts it.

Three further failures were the simulation's. It took the first record of an export for the empty state, counted an abandoned state's equal timer line as a repeat, and never abandoned an import whose end was lost. One was a halt without a way on: a rebuild that had begun for a lost commit was never complete (`PartialRebuildTest`).

## Wrong guesses

- *An operator's checkpoint covers the deletion that follows it.* One without anchors was dropped when its parts were joined, so every mirror with an election in an output halted. A campaign of 2,000 seeds showed it.
- *A command should apply the first rule to an empty changelog too.* The plan of a reseed already compares the state with the results, and names the exact range. The rule only added "offsets 0 to the end".
