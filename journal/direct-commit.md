# A commit without the transaction coordinator

## Problem

A Kafka transaction needs three replications in a row, and its markers [queue](marker-queues.md). A probe on 160 machines
appended one record with positions, state and outputs, and then published the outputs. Its median wait was 135 to 150 ms
against 380 to 435 ms. It had no recovery. Can such a design keep the four promises without a clock: each input counts
once, readers see committed results in order, a replaced owner cannot commit, and a task runs only on its last commit?

**Not for a plain consumer on Kafka as it is.** The commit needs no clock, but the publication does. The product keeps
transactions. The model and the prototype are in [experiments/direct-commit](../experiments/direct-commit/README.md).

## The commit

An owner appends a claim to the task's commit partition. A commit record counts only if it names the latest claim before
it, so the log's order is the fence. The owner learns the outcome from its record's offset, and reads only after a gap.
This keeps the promises about inputs, state and replaced owners, whatever the broker forgets about producers.

## The publication

A successor finds a commit whose outputs are missing. It cannot tell a dead owner from one whose request is delayed, so it
must publish them, and the broker must refuse the other copy whenever it arrives. All owners therefore share a producer
ID, and an output's sequence is its index. That depends on the following, read in the source of `kafka-storage` 4.2.2 and,
for the first and last rows, of 4.4.0:

| Fact | Source |
| --- | --- |
| A produce request has no expected offset or leader epoch | `ProduceRequest.json` |
| Without state for a producer, a non-transactional batch can have any epoch and sequence | `ProducerAppendInfo.checkProducerEpoch`, `checkSequence` |
| State expires when the broker's clock is `producer.id.expiration.ms` past the last batch's **record timestamp**, unless a transaction is open | `ProducerStateManager.isProducerExpired`, `ProducerAppendInfo.append` |
| `DeleteRecords` leaves the state in memory, but a replica that starts at the new log start has none | `onLogStartOffsetIncremented`, `truncateFullyAndStartAt` |
| Only the last five batches are acknowledged as duplicates; older ones are refused | `ProducerStateEntry.findDuplicateBatch` |
| A transactional batch without an open transaction is checked with the coordinator, which is why the product is safe here | `UnifiedLog.analyzeAndValidateProducerState` |
| A client can write markers only with a cluster-wide ACL | `KafkaApis.handleWriteTxnMarkersRequest` |

Once the state is gone, the broker decides from the batch, the configuration, the ACLs and its clock. Nothing that the
successor has appended takes part. So it accepts the delayed batch just as it would have without a successor.

`publish.pml` has three owners and three commits. The last column is `Counterexample` on Kafka 4.2.2: what a
`read_committed` consumer gets when the first owner pauses before it publishes output 1.

| Variant | Macros | Spin | Real brokers |
| --- | --- | --- | --- |
| Shared ID; the state is never lost | | holds | 0, 1, 2 |
| The successor does not publish | `NO_REPUBLICATION` | fails | |
| An ID or an epoch for each owner | `PRIVATE_IDS`, `EPOCHS` | fails | |
| The state expires | `EXPIRY` | fails | **0, 1, 2, 1** |
| The same, checking the claim before each send | `RECHECK_CLAIM` | fails | |
| The same, with `message.timestamp.before.max.ms` below half the expiration | `AGE_LIMIT` | holds | 0, 1, 2 |
| An age limit of exactly half | `EXPIRATION=2` | fails | |
| An age limit, and a leader whose clock is behind | `CLOCK_STEPS_BACK` | fails | |
| An age limit, deleted records, then a new replica | `DELETION` | fails | **0, 1, 2, 1** |
| Every fault, with readers that drop repeated sequences | `READER_DEDUPLICATES` | holds | |

The age limit is the best variant for plain consumers. It tolerates any pause and any worker's clock, because a batch
that outlives the state is too old to append. But it trusts the brokers' clocks, forbids early deletion of outputs, and
takes over the record timestamp, where results now carry their event time. With event times, a replay of old input would let
the state expire at the broker's next check, after minutes and not a day.
Timestamps in the far future prevent expiry, but also retention by time.

Not modeled: a principal for each session whose ACL the successor revokes, and markers written by the workers on brokers
without transaction verification. Both need an administrator's rights. Publishing inside a transaction is safe, and slower than the product.

## Measured

`run-local`: three brokers, four workers, 52 tasks, 10,400 events/s, commits every 100 ms. The baseline uses two
`KafkaProducer`s in turn. The machine had a load of 130 to 190 on 32 cores, so these single runs are noisy. Each had
208,000 correct outputs and no wrong one.

| Measure | Transaction | Direct |
| --- | --- | --- |
| p50, p99 in ms | 168, 327 | 73, 133 |
| Broker CPU per event, µs | 155 | 115 |
| Longest wait after kill -9, with a timeout of 2,000 ms | 2,285 | 2,180 |
| Of that, fence and recovery | 102 | 49 |

On 160 machines and twelve brokers, beside an input of 400,000 events/s (R = 37 ms), the direct mode had 8,192,000 correct
outputs, a p50 of 166 ms and a p99 of 372 ms, and the broker processes used 3.6 cores each. The product had 295 and 745 ms
and 4.1 cores there, at R = 48 ms. The prototype's transaction mode gave no usable figure: it ran first, on an output topic
without any write so far, and 96 owners stopped before it ended, with a fifth of the outputs missing and none wrong.

## Recommendation

Keep transactions: a repeated, older total is a wrong answer, and the gain is only time. Reconsider if Kafka gets an
append with an expected offset, or for topics that only attest reads, such as repartitioning, where the reader can drop
repeated sequences. The product would also have to solve what the prototype leaves out: several tasks that write one
output partition, commits larger than one batch, and an end offset from a deposed leader. Outputs would be
written twice, and kept as long as the changelog: with the prototype's uncompressed sizes, 115 instead of 35 bytes per event.

## Wrong guesses

- **A higher producer epoch fences the old owner.** Only a batch raises it. The old owner's batch can arrive between the
  successor's look at the output and its first batch, and the new epoch then disables the duplicate check.
- **`DeleteRecords` removes the producer's state.** Alone it gave 0, 1, 2. The duplicate also needed a reassignment.
- **A gap between an owner's offsets means that it is replaced.** The replaced owner's ignored record also leaves one.
  The first prototype stopped both owners, and the checker reported 12,103 missing outputs.
