# A state carries its context

**Problem.** A task's state means something only together with the history of its definitions, its windows, its start positions, its task count and its erasures. These lived in the control topic. A repin brought back the history and the windows, a reseed only the feature level, and a failover nothing. Model testers found seven bugs from that on real brokers: [definitions](lost-definitions.md), [windows](shortened-window.md), [start positions](lost-start-position.md), [stages](restored-stage.md), [removed inputs](replay-across-removal.md), [the task count](reseed-task-count.md) and [erasures](recovered-erasures.md). The input formats are in each commit, and had survived every such test.

**Design.** `StateContext` serves the repin, the reseed, the restore and the failover. It takes the longest history that the states' commits and the snapshot store show, and refuses states whose histories diverge. It then gives the control topic that history and the starts, and pins the windows. The workers' definition follows by the rules of a deployment. `ContextChecks` compares the outcome with the workers before a halt is cleared, and prints what a replay cannot reproduce.

## Replacing the history

The worker that creates the lost topics has already agreed on its own definition as epoch 1.

| Option | Result |
| --- | --- |
| Append the state's definitions after it | The generations of the stores count the first definition too. After a migration, the new store would get generation 2, and be empty |
| Write tombstones for the proposals | A reader that starts before the compaction still applies them |
| No definition after a loss until the recovery writes it | A waiting region has a history of its own, so the failover needs a replacement anyway |
| A record of an optional type | Release 0.4.0 would skip it, and use other stores without an error |
| A proposal with a required field that has the whole history | Chosen. It competes for its epoch like any other, and 0.4.0 refuses it |

The field needs feature level 5. For a state of 0.4.0 the command writes it only if the stored stores or a needed start would otherwise differ, and then raises the level as a printed step. A repin finds no definition in the control topic, and still writes plain proposals.

The first version refused unfit workers before it changed anything. That has no way on: the wrong worker's definition is epoch 1, and refuses the right worker. So the history and the windows are restored first, while every task is halted, and the refusal follows. This is the one change that precedes the acceptance of a restore's plan. A later command with other states replaces it again.

## Changes after the last snapshot

The coordinator writes the agreed history and the starts to `<application>/contexts/`. It writes an intent before it proposes the removal of a store or an input, because only a removal cannot be derived from the snapshot and the present workers. An intent without a confirmation is a printed loss, unless the workers have that definition.

Letting each task wait until the agreed history is in the store would need no intent. But a restart during an outage of the store would then stop the job, unless a further control record stated that the write had happened.

Of each control topic, [only the last epoch](superseded-context.md) counts. A context counts for the changelog that wrote it, and for those that it has replaced on the same cluster. The first version also took other clusters' successors, and so would have applied a store's drop from a failover drill.

## Cost

- With a snapshot store, a drop, a migration or a rollback waits while the store is unavailable. No task runs meanwhile, and the coordinator logs the cause. An addition does not wait.
- One small object for each version of the job, and the attribute `task-count` in each commit schema.
- `attest recover` reads the store after a lost control topic. If it cannot, that is a loss to accept.

## Limits

- A coordinator without `snapshot.store` writes no context. Release 0.4.0 wrote none, so a change after its last snapshot is unknown, except for what the workers' definition shows.
- The commits of a job that has never changed name only its stores, inputs and windows. Without a store, a recovery therefore does not compare the formats of the stores.
- A failover does not apply the start position of an input that was added after its snapshot. It prints that.

**Tests.** `StateContextTest`.
