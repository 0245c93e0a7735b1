# Three searches that took deleted records for absent ones

**Found by** the [damage campaign on 0898d20a](final-check.md#campaigns). Each search began at a log start and reported "nothing found". No task halted, so the final check never ran.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 27002098 | An output lost a commit marker before the task's first checkpoint, an operator aborted the transaction, and another client deleted its index. Without a checkpoint, the audit did not look for aborted transactions. It also did not after a change of owner, which a directed test showed for a lost decision | It always looks. Without a checkpoint it reads the last 2^22 offsets | `LostDecisionTest` |
| 27002144 | Both internal topics were lost. The halts of the first start were then deleted from the control topic, and its identity record stayed. The tasks started without state | A task without a commit and a baseline halts if the control topic starts above 0 | `LostTopicsTest` |
| 28000969 | Everything but the import topic was lost, and the workers had truncated that past its takeover record. They waited for a cut-over, whose repetition wrote all results again | Deleted records of any managed topic show an earlier run, also for a library job | `LostTakeoverTest` |

An abort counts only if its marker follows an election of the partition's leader, or has another coordinator epoch than its producer's previous commit. Otherwise every failover among those offsets would halt the task.

**Wrong guess.** That the consumer group's offsets had survived in 28000969, and that `cutover` had ignored them. They had not. But it did ignore them, and a waiting region can have them from a mirror. Without a backup it now prints repeated results if its own group has passed payments whose results the output lacks (`MigrationSimulationTest`). It looks before the replay, which replaces those offsets.

**Cost.** None while the changelog and the control topic are intact. A first start lists the offsets of each managed partition.

**Limit.** Without a checkpoint, an aborted commit before the last 2^22 offsets of an output is not found. A halt instead would follow every deletion from a changelog that meets a change of owner.

## The other seeds

| Seed | Cause in the simulation | Change |
| --- | --- | --- |
| 26003438 | The model took a torn commit's input from its worker's last fetches. One of those followed the tear, when the input had lost a marker | It takes the fetches up to the tear |
| 27001003 | A result repeated under an accepted loss, but counted as a repeat only after a second recovery had restored the earlier state. The acceptance had ended by then | None, so it stays open. The seed passed when a repeat was excused if it was written while the acceptance held, but that widens the oracle's exclusions |
| 27001354 | The [start that looks like a first one](second-application.md#what-remains). The worker was killed before its identity record was acknowledged, so the simulation missed that record | It sees the record when the broker stores it |
| 26001368, 27002153 | The workers' clocks were two months slow and then went back by a day, so tasks stalled as documented. The simulated operator corrected them only an hour after the task's first timestamp, instead of a window after it | None, so they stay open. Both passed with the product's rule, but that excuses more stalls |
| 27003004 | `move-input` was refused, and named `--repeat-results` | The operator passes it, and the results are then as printed |
| 26006220 | With about 30,000 records a task, the oracle examined a commit's input once for each of its results | That is cached. The seed still needs over a minute on a loaded machine, and has not run to its end |
