# Brokers that skip transaction markers

## Problem

A probe that predates the product found torn transactions on Kafka 4.3.1, 4.3.2 and 4.4.0, and none on 4.2.1 and 4.2.2.
The cause is in `KRaftMetadataCache.getPartitionLeaderEndpoint`. For a partition without a leader, 4.2.2 returns
`Node.noNode()`, and the coordinator keeps the marker until there is one. 4.4.0 returns an empty `Optional`, which
`TransactionMarkerChannelManager` takes for a deleted topic: it drops the marker and completes the transaction.

The records then stay undecided on that partition. If the producer never writes there again, `read_committed` readers
are blocked for good. If it does, the leader joins both transactions, and the second one's abort also aborts the first.

## Options

| Option | Result |
| --- | --- |
| Refuse these brokers | Safe, and the first version. Users cannot always choose their brokers |
| Alternate two producers, and reuse one only after its markers landed | Not built. It hides the confirmation's latency, but the next transaction already waits for the markers (`CONCURRENT_TRANSACTIONS`), and the partition stays blocked |
| The writer commits another transaction on the partition | Unsafe: a crash between adding the partition and the commit aborts both |
| Infer the outcome from markers on the transaction's other partitions | Unsafe or stuck when there are none: producer state expires, and nothing lists the partitions |
| **Keep the outcome at the coordinator, and write the marker ourselves** | Chosen |

`Admin.fenceProducers` resets the ID to `Empty`, which erases whether its last transaction committed; one commit and one
fence raise the epoch as much as one abort and one fence. Under transaction version 2, `EndTxn(abort)` also fences: it
raises the epoch even with no transaction open, and applies only at the epoch that it cites. Since a session never
continues after an abort, the coordinator's state then decides a transaction of epoch *e*:

| State | Epoch | Outcome |
| --- | --- | --- |
| `CompleteCommit` | *e* + 1 | committed |
| `CompleteAbort` | *e* + 1 | aborted, by a fence or a timeout |
| `CompleteAbort` | *e* + 2 | committed, then fenced |
| anything else | | not repaired |

Details that the source showed:

- `describeProducers` cannot confirm a marker, because it reports the leader's unreplicated state. The last stable
  offset can, so the writer polls that.
- The repair's marker carries epoch *e*, not *e* + 1, so a late one is rejected once the next transaction has begun.
- An ID in state `Empty` is fenced with `fenceProducers`. Aborting it could turn an erased abort into the third row.
- At epoch 32,767 the ID gets a new producer ID and the old one cannot be looked up, so sessions end at 32,000 commits.
- The admin client can write abort markers only, so the repair sends `WriteTxnMarkers` itself.

## Evidence

`SkippedMarkerIT` kills both replicas of the output while four transactions are open, and then commits one, commits and
continues one, fences one and lets one time out. On 4.4.0 the workers wrote four markers and every transaction was
whole, while a plain producer in the same outage lost its committed output. Without the wait for markers the test fails
on the continued session. On 4.2.2 the plain producer is whole too.

## Cost

One `ListOffsets` request per broker and commit. Three 4.4.0 brokers, 12 sessions at 10 commits/s, alternating runs on
a shared machine at a load average near 100:

| | Broker CPU per commit, ms | Median commit, ms |
| --- | --- | --- |
| Without the guard | 25.0, 24.4, 26.4 | 80, 95, 149 |
| With it | 23.0, 25.5, 24.0 | 94, 130, 96 |

The difference is below that machine's noise. The replacement of a session at 32,000 commits was not timed.

## Another producer's open transaction

The last stable offset stops at any producer's open transaction, so a foreign one on an output held every task of the
thread until it ended.

| Option | Result |
| --- | --- |
| `describeProducers` shows that our transaction is closed | Unsafe: the leader's marker can be unreplicated |
| The coordinator says `CompleteCommit`, and the leader epoch is unchanged | Unsafe: the coordinator skips by its own metadata, which can be older than our write |
| A new session for each blocked commit | Safe, but each commit costs an acquisition |
| **Fetch `read_uncommitted` from our last record until our marker appears** | Chosen. A fetch ends at the high watermark, so the marker is replicated |

The fetch starts only when an earlier transaction has held the offset for 50 ms, and at once if it did so for the previous
commit. Sessions that share a repartition topic hold each other's offset all the time, and would otherwise fetch each
other's output. It needs Read on the output, as the repair does.

## Which brokers get the guard

KAFKA-20734 is reported as fixed in 4.4.1; that source was not available to check. A client sees only the highest
`metadata.version`, which a patch release does not raise, so 4.4.1 keeps the guard. The first guess for the upper bound
was 34 (`4.5-IV0`), but the 4.4.0 jar already has that version as an unstable one. The bound is 35. A needless guard
costs one request per commit, and a missing one tears transactions.
