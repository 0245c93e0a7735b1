# Generated damage and one oracle

**Problem.** The simulation had 17 listed kinds of damage. Each was applied once, to idle workers with a checkpoint of every commit, and followed by scripted steps. None lost only output, and the simulated lost tail kept records decided after their marker was gone, which Kafka never does. So model testers on real brokers found the losses, and the simulation did not.

**Decision.** Derive a partition's producer states from its batches, give Kafka's two internal topics undo logs, and draw operations, targets, partitions, offsets and instants. The [manual](../docs/testing.md#damage) lists the properties.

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

## Wrong guesses

- An operator's export does not name its source as its parent. The history finds the source by state digest, stream time and positions.
- Truncating the control topic inside its compacted range stalled about 2% of the seeds. No replica can have that log, since a shorter one is not compacted by later records.
- With an independent loss time for each partition, two logs rarely lost the same interval. Half of the incidents now share one.
- The oracle was expected to dominate a seed's cost. It takes 7%. Short fault periods and at most four tasks gave 0.2 to 0.4 core seconds for a seed without a recovery.

## A coordinator that stays in PrepareCommit

If `__transaction_state` loses its tail after a prepared commit, the next coordinator repeats the markers. A partition that has a later epoch refuses them, and Kafka's source then cancels the remaining markers without completing the transaction. A fence of that ID never ends. Such runs were excluded until the fence [recognized that state](stuck-transaction.md).
