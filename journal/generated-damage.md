# Generated damage and one oracle

**Problem.** The simulation had 17 listed kinds of damage. Each was applied once, to idle workers with a checkpoint of every commit, and followed by scripted steps. None lost only output, and the simulated lost tail kept records decided after their marker was gone, which Kafka never does. So model testers on real brokers found the losses, and the simulation did not.

**Decision.** Derive a partition's producer states from its batches, give Kafka's two internal topics undo logs, and draw operations, targets, partitions, offsets and instants. The [manual](../attest-faults/README.md#damage) lists the properties.

| Option for the oracle | Outcome |
| --- | --- |
| Correct a linear history after each damage, as before | It must predict which state the recovery keeps, and so repeats the planner |
| Compare only the output with a model of the input | After a lost input tail, nothing says which lost records the totals contain |
| A tree of all commits, each checked against the model at its parent. Compare the last commit's lineage with what readers get | Chosen |

Offsets are reused after a truncation, so a commit covers the records that its process fetched. A repeat must be accepted before it is written. Otherwise a fork that halts only later would pass.

## Results on 0.3.0

The product was 47ff0e59. The simulation was an earlier state of this one, whose seeds do not replay on later commits. Runs ended at the first halt, or, where stated, ran that release's commands without any option that accepts a loss. Rates count seeds by the oracle's message. Only a few traces were read, so a rate can include other causes.

| Known issue | `--damage` | Seeds | Example |
| --- | --- | --- | --- |
| A tear whose output marker has expired | `ELECT_TRANSACTION_STATE\|TRIM_OUTPUT` | 1 of 1,000 | 188 |
| An output loses whole transactions | `TRUNCATE_OUTPUT` | 74 of 200 | 4 |
| It loses a transaction's last batches, and the rest commits | the same | 6 of 200 | 44 |
| It loses a marker, and an abort follows | the same | 5 of 200 | 68 |
| Lost commits with results in a shared output | `TRUNCATE_(CHANGELOG\|CONSUMER_OFFSETS\|DISK)\|DELETE_TRANSACTION_STATE` | 3 of 300 | 70 |
| A lost claim and a refilled barrier | `TRUNCATE_(CHANGELOG\|CONTROL)` | 0 of 3,000; 7 of 600 when every incident followed an idle acquisition | 164 |
| All internal topics and the state flag are gone | `DELETE_(CHANGELOG\|CONTROL\|CONSUMER_OFFSETS\|TRANSACTION_STATE\|DISK)` | 36 of 300 | 4 |
| A confirmed import is lost (with commands) | `TRUNCATE_(CHANGELOG\|MANAGED\|DISK\|CONSUMER_OFFSETS)` | 1 of 500 without a halt, 9 after a recovery | 278 |
| `reseed` selects a lost fork (with commands) | `(TRUNCATE\|DELETE)_(CHANGELOG\|CONTROL\|DISK)\|TRUNCATE_(OUTPUT\|INPUT)` | not identified in 1,000 | |
| Any failure | `.*` | 62 of 1,000 | 18 |

Two forks with equal positions nearly always hold the same payments, so no reader sees which one was selected.

New on 0.3.0: a changelog that is truncated to offset 0 repeats every result; a hanging changelog transaction that no coordinator knows stalls its task for ever; `resume` after a recreated output writes every result again; and a standby keeps restoring after the changelog has lost only its last marker.

## Results with the audit and the planner

With the operator, 102 of 500 mixed seeds failed at first. Each group of failures was traced to its cause. Seeds are not listed, because every change of the code reshuffles them.

### Results that were wrong or missing, and that no plan printed

| Cause | Fix |
| --- | --- |
| A repin committed for a task, and that commit's output offsets superseded the only evidence of lost commits | The first commit of any operator notes that evidence before |
| A reseed deleted the history in which the audit finds lost results, and only a halt for that cause looked for them | The halt keeps the findings, and every resume asks the audit |
| An output and the changelog lost the same commit, and a later commit followed in both. The last result then matches the state | After lost commits, the plan compares the two results around each election of the output. For other jobs, a broken chain and any election of an output need an acceptance |
| The changelog lost a marker, later commits and all other evidence of them | A lost changelog marker counts as lost commits, since it was the start of a lost tail |
| A hanging output transaction was aborted after the changelog had lost its commit, and later results hid the gap | That abort is a loss if a commit marker follows |
| An empty output was taken for one that had never had results, although it was recreated | Results that are written again, or that lost commits can have had, are printed as repeats |
| The input and the output both lost the records of a disk's state. Nothing was left to compare | The range between the results and the state is printed as missing |
| A disk had read a lost tail of the input, and the results those of its replacement | The replay starts at the divergence, not at the disk's position |
| A position of an unknown topic was moved to the start of the current one, which printed no lost input | It does now |
| A stage was truncated to its log start, so lost records looked deleted, and the printed range began too late | After one proven loss, deleted offsets at an election prove nothing |
| A stage reused the offsets of a lost tail, and its reader skipped the new records as processed | The read range has a leader epoch |
| After the loss of the control topic and the changelog, a late barrier made one task look new | All tasks halt if none has a commit |
| The changelog lost commits, or a transaction was torn, while the output or stage was recreated | The repin prints that if an election or an aborted transaction follows the last commit |
| An output and the changelog lost their tails, so the evidence of lost commits went with the results | Lost results and an election after the last commit count as lost commits |
| The printed range took its ends from two commits, although a position had moved back between them, or a task had processed stage records beyond its position | The loss names no range, or ends at the read offset |
| An input lost its end, was refilled and then expired, so the unread records began before the position | After an election, the plan prints that too |
| An output had deleted what an election made suspect, before the first checkpoint or before the search for lost commits | The task halts |

### Halts without a way on

Most had one cause: the default recovery was not total. It skipped a disk that was behind, ahead of the results or in no known order, and then cleared the halt of a task that nothing could rebuild. The flags that accept those disks existed, but printed no range and applied to every task of a disk.

| Option | Outcome |
| --- | --- |
| Take the best disk so far, and let a later one replace it | Rejected. An old disk's export becomes the child of the log's last commit, so a newer disk then looks like its ancestor |
| Note in the halt that a disk was seen, and take it at the second run | Rejected. A repeat after a crash is a second run too |
| A last resort that needs an acceptance, after a pass over all disks without any; then an empty state, with another | Chosen |

| Other cause | Fix |
| --- | --- |
| Only halted tasks were recovered, so each task needed its own round | With stopped workers, the command checks every task |
| A mirror's offset that the results contradicted was a refusal that no hash accepted | It is a loss |
| A bad block on a disk ended the command, and a damaged foreign copy was kept for ever | The copy is skipped and set aside |
| A hanging transaction was missed if its first batch was deleted, its producer had a later transaction, or nobody knew that producer | The leader names it, the session is fenced first, and an unknown producer's abort needs an acceptance |
| A coordinator that had lost its tail [stayed in `PrepareCommit`](stuck-transaction.md), in about 3% of the seeds | The fence recognizes that |
| A plan's hash depended on the order in which concurrent audits ended | Losses and findings are sorted |
| A task that lost its state waited for a cut-over, which refused because the others were live | It starts that task |
| A starting worker compared the topics with a replaced identity before it had read the tombstone, and reported a fault | It first reads to the end |
| `import` failed if the owner truncated the changelog during its read of a ledger | It reads again |

### Mistakes of the simulation

- The oracle learned of losses from the plans that asked for an acceptance, and so missed those that a named action implies. It now parses what the commands print, which also tests that text.
- It counted a stage record as processed once the position had passed it. With waiting records neither order holds, so it now follows the calls.
- Two inputs can cause equal lines of a timer. A result is now attributed to the commit that wrote it.
- The forged fork had the positions of one commit and the state of its parent. No owner writes that, and after a lost tail nothing can show it.

### One rule for recreated topics

The campaigns after those fixes failed in 7 of about 1,130 seeds, and then in 21 of 8,000. The audit's causes are in [lost-decision.md](lost-decision.md) and [deleted-evidence.md](deleted-evidence.md). Most of the plans' causes had one shape: the code printed a loss where it had *detected* one, and the evidence for that was lost too. The repin looked only at the outputs that the last commit named, so a task without a commit, or with one from before its first result, printed nothing.

| Option | Outcome |
| --- | --- |
| A check for each further case | Rejected. Three seeds needed three checks, and a fourth followed |
| Every halted task after any election of its changelog is unverified | Rejected. With its outputs intact, the search for orphan results is a proof, and a job other than payments would need an acceptance after each rolling restart of the brokers |
| For each task and recreated topic, only the last commit bounds the loss, and only if the changelog proves that it is final: the same topic ID, no later election or transaction, no deleted records in its place. Otherwise the loss has no bound | Chosen (`DeletedTopics`). It replaced two checks. The recoveries that needed no acceptance still need none, since each recreated output already printed a loss |

The rule does not cover the comparison of a state with its results (`PositionPlan`), which remains a list of cases. It had two more causes, below.

| Other cause | Fix |
| --- | --- |
| Without the control topic, and with a last commit from before the first result, nothing identifies the output | The results are unverified unless that commit is final |
| The printed range ended at a stage's position, although later records were processed | It ends at the read offset |
| A rewind passed the recreation of its output, and repeated the former topic's results without a printed loss | It stops at the last commit that used the former topic |
| A rewind to a held task's first commit, which has no handover attribute, got a replay expectation, which deferred the handover for ever | No expectation without a position, if a takeover is unread |
| The control topic lost the halt of a task with a broken chain. The disk's copy was kept, but only a halted task can be reseeded | Keeping a copy halts its task |
| A copy with a bad block had the only imports. It could be neither used nor set aside | It is set aside after an acceptance |
| The control topic lost a claim whose session had an open transaction, so a named action waited for its timeout | The plan fences the writer that holds the last stable offset |
| A reseed notes its source before its commit, so after a crash the same loss had another text and hash | A loss names positions, not that source |
| An input lost its tail, was refilled, and expired up to an offset below the position. The move back to the log start printed nothing | Only a divergence above the log start proves that no record is missing |
| A restore wrote all results since its backup again if the output had only some of them | The cut-over's search for repeats follows every plan |
| Results of lost commits that a replay or a reseed had covered have no index. Their later loss caused no halt, or a range that began after them | An operator's commit stands for all records that the task's own outputs had then. The resume moves their anchors to the end |
| A reseed of the log's own state committed before anything had noted the evidence of lost commits in a shared output | The reseed notes it |
| On a mirror whose input ends before the results, a state that was ahead of them printed nothing | It needs an acceptance. So does a state that is only a transaction marker ahead, which that mirror cannot show |
| Two timers had one due time, and a source that was moved back ran between them | A handler is overdue once one of its time has run |
| The audit reported a former topic's transactions as lost at the next election of its successor | Their commits name the former topic ID |
| An aborted commit before the rebuild start halted every owner again | Every resume appends an audit checkpoint |
| A cut-over of one task without state was refused at its repeat with `--accept`, because a replay had moved another task's start | Tasks that have taken over are not compared while one is pending |
| The stall `HANDOVER` hid a hanging transaction in the output, for which the cut-over waited | A blocked output is reported first |
| The control topic was recreated between a starting worker's request for its end and the first fetch, so the worker waited for ever | The reader asks again after 10 s without a record |

These failures were the simulation's:

- It demanded a rewrite of a trimmed changelog although the task had moved meanwhile. An acquisition halts instead, as documented.
- Its operator repeated a differing replay for ever. An input had replaced a lost payment by one with the same ID and another amount, for which the runbook has `resume --repeat-results`. The operator uses that only after a lost input tail.
- A window that an abandoned state had closed without input was attributed to the later input that closed it again.
- Damage can delete evidence that only a later election needs. Such an unproven loss gets one more recovery for each task.
- A batch that a producer sent again after a lost tail was listed twice in its transaction.
- It took three documented outcomes for failures: the refusal to resume an unfinished cut-over of a deleted input, a recovery's halt of a task whose tear it repairs, and lost results of a tear that deleted evidence keeps from being repaired.

| Campaign | Seeds | Failed | Of those, a wrong or missing result |
| --- | --- | --- | --- |
| Before the rule | 8,000 | 21 | not counted |
| With it | 2,700 | 3 | 1 |
| After those fixes | 4,500 | 8 | 1 |
| After those, and after changes for speed | 8,176 | 7 | 4 |
| After those | 5,791 | 7 | 2 |

Four failures of the last campaign are not diagnosed. None gave a wrong result: a replay on a mirror differed after its input had expired; a command waited for an open transaction in a truncated changelog; a repair exceeded its transaction timeout under a quota; and a standby's transfer had not ended after 150 s. The fifth other one fits the known issue of a standby that is ahead of an idle changelog.

So the rate has stayed near 1 in 1,000, and each campaign has shown new causes. No run of 20,000 seeds has passed, and further causes are likely. A seed now takes about 0.8 core seconds on an idle machine. Its profile is flat apart from the oracle's 22%, so it was not made cheaper.

### Scripts on real brokers

On the first commit with that rule, 80 of 82 runs of the scripts for earlier bugs passed. One needs release 0.2.0. Another starts a cut-over without `--imports`, which is now refused, and its adapted copy passed. The scripts for the store and for load histories were not run.

## Wrong guesses

- An operator's export does not name its source as its parent. The history finds the source by state digest, stream time and positions.
- Truncating the control topic inside its compacted range stalled about 2% of the seeds. No replica can have that log, since a shorter one is not compacted by later records.
- With an independent loss time for each partition, two logs rarely lost the same interval. Half of the incidents now share one.
- The oracle was expected to dominate a seed's cost. It takes 7%. Short fault periods and at most four tasks gave 0.2 to 0.4 core seconds for a seed without a recovery.
- That share grew to 32% once runs went on through recoveries, because each poll compared everything again. Interning the results and comparing only at the ends of the stable period halved it. A seed now takes about 1.5 core seconds on a busy machine. For runs of a few minutes, `-XX:TieredStopAtLevel=1` is twice as fast, since the optimizing compiler takes half of four cores.
- The coordinator in `PrepareCommit` was first excluded as an assumption. A model reviewer showed that the partitions tell it from a slow one, and reproduced it on a real broker.
- The simulated operator was thought to accept the plans of a cut-over. It caught the wrong exception, which showed only when a cut-over first printed a loss in these runs.
- An operator's commit was thought to name its session. Only the transaction does.
