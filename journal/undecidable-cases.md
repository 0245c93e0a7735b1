# Five cases that no evidence decides

A known issue may become an [assumption](../docs/guarantees.md#assumptions) only if two histories look the same in everything that attest can read and need different actions, and neither cheap recorded evidence nor a safe default separates them. An independent model reviewer has checked each argument against the code.

## Most brokers' clocks are fast

| History | Right action |
| --- | --- |
| Eight days have passed, and a payment with the current time arrives | Expire the week's IDs |
| A minute has passed; the producer's, the brokers' and the workers' clocks were stepped by eight days while the workers were down | Keep them |

Every timestamp and every clock is equal in both. A monotonic clock would show the step, but does not outlast a restart or count a suspension. The same holds if the workers disagree with the brokers and the producers from a task's first timestamp on: workers that are four hours slow see what correct workers see beside brokers and producers that are four hours fast. Waiting would be safe, but would let one host's clock stop a task for good, and the payments rules give a worker's clock no say in a result.

**What evidence does show** waits as `CLOCK_DISAGREEMENT`: a task's time does not follow the brokers beyond the workers' clock. A commit records the dispute (`ClockDispute`), so that a slower worker that takes the task over waits too ([first fix](fast-broker-clock.md), [second](worker-clock-majority.md), [third](clock-majority-after-restart.md)).

**Model review.** Agreed. A monotonic clock does not help running workers either: a step of all clocks looks like a pause of all virtual machines. One default is safe and simpler: never to pass the workers' clock by over an hour, not even with a first timestamp. It would stop every task of a slow worker, which `ClockAndPartitioningIT` forbids. A future first timestamp alone expires nothing, because the task has no entries yet, and the steps after it are [now limited](fast-first-timestamp.md).

## An import file is a valid file of other rows

| History | Right action |
| --- | --- |
| The source has the rows of the file | Import them |
| The source has more rows, a longer last number or other IDs, and a tool has cut or changed the file | Refuse |

The bytes are equal, and attest never sees the source, so it can record nothing earlier. Refusing a file without a final line break would catch a cut inside the last field, but RFC 4180 permits such files and editors save them, and a cut at a line end would remain. The evidence has to come from the writer.

**What evidence does show** is refused: a cut gzip stream, JSON object, quoted field or row; a backup that differs from its checksums; and [traces of a tool](altered-ids.md) in an ID. So a source that is piped through `gzip` cannot be cut unnoticed afterwards.

**Model review.** Agreed for a cut at a line end and for IDs that became other valid ones. Not agreed for a cut inside the last field: the missing line break is evidence, and a refusal is safe. To keep hand-written files working, it could be limited to sizes that are a multiple of 512, which a full disk or a killed buffered writer leaves. That rule is now built. One complete file in 512 without a final line break is refused too, and the message says to append one.

## A bit flips in a field or variable

| History | Right action |
| --- | --- |
| A lookup returns "absent" for a new ID | Accept |
| It returns "present", and the bit flips before the branch | Report a duplicate |

From the flip on, the process is in the same state. Any check ends in another such branch. A second execution on another machine would show the difference, but doubles the processing cost and makes each commit wait for a peer. ECC memory does that job in hardware.

**What evidence does show** rebuilds the copy: damage to [entries](heap-damage.md), [filters](flipped-filter-bit.md) and [indexes](flipped-index-bit.md), which are nearly all of a worker's memory.

**Model review.** Agreed. A checksum for each field would only move the unprotected branch.

## A failure has neither a stack trace nor a message

| History | Right action |
| --- | --- |
| The record is bad, like the last one that failed with this exception type | Dead-letter it now |
| The record is good, and a dependency fails for 3 s with the same type | Retry |

The JVM throws one preallocated object for all such failures of a type, so they do not even differ in identity. Only the wait separates the histories, and the wait is the cost that was listed: 5 s for each such record. No result is wrong.

| Considered | Why not |
| --- | --- |
| Trust the type for the five exceptions that the JVM preallocates | A dependency that is briefly null throws one of them, and its good records would be diverted |
| Set `-XX:-OmitStackTraceInFastThrow` from the library | The flag is not manageable, so only the command line can set it |

**Model review.** Agreed. The failure's earlier stack traces do not help, because the same object is thrown from every compiled site. `FailedRecordTest.failureWithoutAStackTraceIsRetriedAfterAnotherOne` shows the second history.

## A table is compacted during its first load

| History | Right action |
| --- | --- |
| The gap was in the topic before the task first started | Continue: the removed record is no part of the task's input |
| The cleaner has made it since, ahead of the task | Halt at a waiting record that needs the removed row |

Kafka does not record when it removed a record. Only a read of the whole table at the start would separate the two, and the cleaner can overtake that read too. Halting in both would stop every job that starts on a compacted table with a backlog of records to join. So such a record finds an earlier row or none. Gaps in records that were written after the start [are checked](compacted-rows.md).

**Model review.** Agreed. The second history gives the results of a first start that came a little later, which the task was free to have.

## A table is read more slowly than its tombstones expire

| History | Right action |
| --- | --- |
| The offsets that compaction has removed ahead of the task held superseded values | Continue |
| One held the tombstone of a key that the task has read | Process that deletion first |

Kafka keeps nothing of either record. For a `materialize` table that no other call has used, the store lists the keys that were read, so the task [reloads it by itself](long-first-table-load.md). A processor of one's own leaves no such list. Recording every key read would double the table's state, and still would not give the deletion's position among calls that have run since, whose outputs cannot be withdrawn. The halt is the safe default, and is the cost that was listed. No result is wrong.

**Model review.** Agreed once the load has emitted a record, or another call has run. Before that, clearing the task's state and loading again is right in both histories, whatever the processor is, and the task [does so](long-first-table-load.md#other-processors-and-shared-stores) in most jobs.
