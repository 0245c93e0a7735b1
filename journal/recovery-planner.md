# One procedure for all damage

**Problem.** The runbook had 23 procedures, selected by the text of a halt. A halt names only the first finding, so with two kinds of damage the procedure was wrong. The [generated damage](generated-damage.md) failed in about a fifth of its seeds, and some of those failures were silent.

| Option | Outcome |
| --- | --- |
| Choose the steps from a typed halt cause | Tried first. A task that had halted for an input position resumed with lost results, and halted again. A reseed deleted the audit's evidence, so that those results stayed missing without a halt. Tasks that had not halted yet got no disk |
| One plan for the whole recovery, with one hash | Rejected. The disks are on as many machines as there are workers, and the state that a resume aligns is known only after all of them |
| **A fixed series of plans, each from what Kafka and the disk hold** | Chosen. The cause of a halt is only one more piece of evidence. A plan with nothing to do is empty, so any command can be repeated |

The series: end hanging transactions; pin the topics; halt every task that its next owner would halt; repair tears; take the newest state from each disk; move lost positions; replay or rewind until the state and the results agree; clear the halts; check the resumed tasks again.

- **Halts are predicted only while no worker runs.** A running owner repairs a truncated changelog and an exact tear without a halt, and finds the rest itself.
- **Evidence is moved before it is deleted.** One method deletes changelog records. It first puts the audit's findings into the halt, and appends the audit's checkpoint again. Without that checkpoint, results from before a reseed were never audited again. A reseed of a task with lost results deletes nothing, so that the rewind remains possible.
- **A rewind is recognised by its own record.** It first shared the reseed's, so a reseed on a mirror counted as a rewind.
- **The empty state is a rewind target** if the changelog has the first commit and every input has offset 0. No commit records where a task began otherwise.
- **Planning only reads.** The audit restores a lost commit marker when it finds one, and did so in a dry run.

**What stays a printed loss.** A task with a repartition stage is not rewound: it would write its stage records again, and other tasks would count them twice. Suppressing them needs the same merge order in the second run, which nothing records. A rewind across imported IDs applies them before the payments that had preceded them, because imports have priority.

**Tests.** `RecoveryPlanTest`, `DamageSimulationTest`.

## A lost `upgrade hold`

With the control topic and the changelog lost, the first worker took the application for a new one and set the latest level. Appending a hold with its halts would have left an application that is in fact new at the old level. So workers raise no level while a halt follows a lost control topic, and the reseed restores the level and the hold from the disk's commit, as a repin does from the changelog's (`LostHoldTest`).
