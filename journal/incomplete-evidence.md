# An empty search is no proof

**Problem.** About 1 in 1,000 runs with [generated damage](generated-damage.md) still failed, and each campaign had new causes. Twelve failing seeds were diagnosed together before any fix. Three were errors of the model. Five had one shape: a search had found no result of a lost commit, and the plan took that for a proof although the search could not have found one.

| What hid the results | Effect |
| --- | --- |
| The other tasks had truncated the indexes that attribute a shared output's records | `resume` printed nothing, although the halt named a lost commit |
| The control topic was lost, so the command did not know the stages. The repair of a tear then followed the election | The same |
| The output had deleted the results | The range of a rewind's repeats ended at the last commit. That code had its own predicate, which ignored the halt's note |
| The output was recreated, and the reseeded state had never used it | The empty output counted as one that never had results |
| The stage had deleted the results, and the task had no checkpoint to bound the search | The task ran, and repeated them |

**Decision.** One predicate, `LostCommits.mayHaveLostCommits`, says whether results can follow the last commit. After an unaudited election of the changelog it is true unless the search was *conclusive*: the definition is known, the level is 4, and every output is the task's own or has results that name their input. Each bound of a plan uses it, and each commit or repair of an operator records its outcome first.

| Option | Outcome |
| --- | --- |
| Every halted task is unverified after any election | Rejected again. A job with only its own output partitions has a proof |
| No search of a shared output is conclusive | Built, and narrowed. The exact repair of a lost marker in the payments job then needed an acceptance, which `SharedOutputLossTest` showed |
| `recover` halts every task for which the predicate holds | Rejected. A rolling restart of the brokers while the workers are stopped would halt a healthy job with a stage. It does so only after the loss of the control topic |
| Merge the two replay planners, or replace the cases of `PositionPlan` | Not done. Four of the causes here were in `PositionPlan`, and none came from having two planners |

**Cost.** A halted task of a job with a stage or a dead-letter topic needs an acceptance or `--results-match` if its changelog has had an election that no owner has audited. The code grew instead of shrinking.

## Other causes

A generator whose incidents nearly always combine many kinds failed in about 1 of 200 seeds at first, and found most of these. It is `DamageProfile` with the probabilities 0.3 to 0.7 for the same operation, 1 to 5 other kinds, and 2% checkpointed runs.

| Cause | Fix |
| --- | --- |
| An accepted second repair wrote a tear's results after the task's later ones, so readers ended with stale ones | It omits each partition that has committed those records again, or that is the task's own and has later results. The audit then reports them as lost |
| The control topic had deleted its level record. Tasks then committed at level 3 for some seconds, and each such commit ended the audit of the earlier ones | An acquisition and `recover` first restore the level of the last commit |
| At level 3, the commit of a moved position ended the audit too | Its findings go to the halt first |
| At level 3, a lost transaction whose search offset was below the log start counted as deleted, so the printed range began too late | Not after another loss was found |
| The reseed of an emptied changelog looked like a first commit, so a rewind repeated every result | A first commit needs the log start 0 |
| A disk had read a lost input tail, and the results of its replacement counted as that tail's | Only results of the state's own history count |
| Two commits with one number and timeline counted as ancestor and descendant | They are unordered |
| `set-aside` moved the only copy that covered a library job's results | It keeps that copy |
| A reseed that was interrupted after its note counted as complete if the positions were equal | The digests must be equal too |
| Two disks with equal content replaced each other for ever | Equal content is written once |
| A copy with lost imports was kept for ever if its task was not halted | It is set aside after an acceptance |
| An expectation on a held input without a position deferred its cut-over for ever | Such an input gets none. The priority gate already orders its imports |
| A crash between the note of a move and its commit made the repeated command skip the comparison with the results, and so repeat them | The note names the commit that the move follows, and counts only once that is no longer the last |
| A repin's identity record hid the election by which a task without a commit searches its results | The repin halts that task |
| The input lost a tail, and then its replacement. The replacement's results counted as the state's | After a restart of the offsets, the last run of results is compared with the input too |
| After the loss of the control topic, a hanging transaction in an output that only a disk named blocked the reseed, and no action ended it | The disk's commits name outputs too |
| After the loss of the control topic, nothing searched a library job's shared outputs until the other tasks had truncated their indexes | The repin halts each task whose changelog has had a later election |
| A loss began in deleted commits that had read a lost input tail, so its range ended below that tail's end | After any election of an input, a loss without its first commit has no range |
| Kafka aborted a confirmed commit, the changelog was lost, and the input then moved to another topic. Only the current topic was compared around the abort | An aborted result that names an offset between its neighbours' is missing |
| `recover apply` repeated a differing replay for ever | It offers the acceptance. Only `resume` repeats the replay, because only the operator knows whether a setting has changed |

## Mistakes of the simulation

An independent model tester was asked to check each change.

- A task whose input was moved back raises its stage records to its promise. That can be the due time of a handler that has not run, which the model did not know as a time.
- A state that lacks accepted input replays later payments with other totals. The oracle demanded a second acceptance for those.
- The records of a repair had no writer, so those of an abandoned state counted in the order check.
- If a stage loses a tear's abort marker together with the repair, the audit writes the commit marker. The model did not know those records.
- The results of a tear that was never repaired had no writer either.
- The assumption about the other tasks' truncated changelogs never excluded a run, because the changelog was read before its truncation. It now does, but only if neither a disk nor the group's published commit shows the lost commits, and no damage has deleted changelog records.
- The operator did not repeat an import when the cut-over's refusal advised that.

## Campaigns

With most of these fixes, 1 of 12,006 new seeds failed, for a cause that is fixed above. Another 132 ended at a documented assumption: 131 at an application that looks new, and one at the other tasks' truncated changelogs. Two earlier campaigns had found seven failures. One was a timeout of `recover`, whose cause is fixed. Two later ones failed in 2 of 6,028 seeds and in none of 1,673.

One of those two is open, and gave no wrong result. After one task's lost commits were recovered, another task halted for the same records of the stage, which no changelog counts any more. Only its trace was read, and it has no test.

No run of 20,000 seeds has passed, so further causes are likely.

## Wrong guesses

- *Evidence before a repair shows lost commits.* The tear itself looks like one, until it is repaired. The repair hides only the election, so only that is recorded.
- *A failure at level 3 needs a run that starts at level 3.* Two runs at level 4 had fallen back to it.

**Tests.** `IncompleteEvidenceTest`, `Level3PlanTest`, `StageOrphanTest`, `TornTransactionTest`, `RecoveryPlanTest`.
