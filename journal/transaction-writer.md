# Writing transactions

## One producer per thread, placed by leader

These figures predate the product: synthetic producers on separate machines, 8-core brokers, replication factor 3, a
100 ms interval, mostly single runs.

| Variant | Commits/s (target) | Visible p50/p99, ms |
| --- | --- | --- |
| *512 tasks, 40 workers, 6 brokers:* a producer per task | 329 (5,120) | 1,622/3,654 |
| A producer per worker, two changelogs, group offsets in the transaction | 245 (400) | 180/264 |
| A producer per worker, one packed changelog record | 261 (400) | 170/346 |
| The same, tasks placed by leader, 4 replica fetchers | 400 (400) | 40/73 |
| *2,048 tasks, 160 workers, 12 brokers:* packed record | 405 (1,600) | 438/782 |
| Placed by leader | 1,138 (1,600) | 187/438 |
| Placed by leader, 4 replica fetchers | 1,434–1,544 (1,600) | 74–101/212–299 |

The number of brokers that a transaction touches limits the rate. So a new changelog copies the replicas of the first
output, and input offsets go into the commit record, with only a copy in the consumer group.

## Batches instead of `KafkaProducer`

Ten times the peer leaves about 2.5 µs per event for everything. A loop that only copied 7 million payments from a reader
to a writer (16 partitions, 220-byte results, 40,000 per transaction) already took more. `KafkaProducer` locks, looks up
metadata and allocates a future and a callback for each record, and a second thread then visits each of them again.

Thread CPU time in ns per event, on a shared machine at a load average of 50 to 110. The total includes the fetch thread
(about 310) and the collection of the loop's own records.

| Writer | Sending threads | Bytes allocated | Total | Runs |
| --- | --- | --- | --- | --- |
| `KafkaProducer`, lz4, 16 KiB batches | 1,930 | 1,100 | 5,110 | 1 |
| 64 KiB | 1,120–1,460 | 950–1,000 | 3,320–3,730 | 3 |
| 64 KiB, no compression | 1,440 | 800 | 4,190 | 1 |
| 256 KiB | 1,060–1,080 | 470 | 2,940–3,100 | 2 |
| **Own batches, lz4** | **510–530** | **410–420** | **1,820–2,180** | 3 |
| Own batches, no compression | 330 | 440 | 1,950 | 1 |

lz4 costs about 190 ns and stays the default, since brokers store and replicate what it saves. Batches under 1 KiB, or
that shrink by less than a tenth, are sent uncompressed.

Under transaction version 2 the protocol is small: `InitProducerId`, `Produce` with one batch in flight per partition and
sequence numbers from 0 in each transaction, and `EndTxn`. Connections, TLS, SASL and metadata are still those of
`kafka-clients`. The writer also pins topic IDs, never creates a topic, and looks for a new leader while a connection
hangs. The price is a dependency on that library's internal classes, and no producer metrics. The other design is in
`experiments/kafka-producer/`.

`WriterRetryIT` covers lost replies. One session also ran 33,000 commits, across the producer ID change at epoch 32,767,
and all were read back in order; that run is too slow for the test suite.

## A coordinator on the partitions' leader

The transactional ID's hash selects the coordinator, so one can be drawn until it lands on the broker that leads the
session's partitions. Three brokers, 12 sessions of one task, alternating runs on the same loaded machine:

| Coordinator | Broker CPU per commit, ms | Median commit, ms |
| --- | --- | --- |
| Another broker | 25.1, 23.0, 24.7 | 73, 79, 121 |
| The leader | 21.4, 19.8, 21.9 | 57, 68, 74 |

That saves 11–15% of the brokers' CPU, but is not adopted. A session must be initialized before it claims a task, so its
ID is fixed before its leaders are known, and following them would mean replacing the session and pausing its tasks.

A second look kept that decision. A coordinator has one marker request in flight per broker, and a leader one request for
adding partitions per coordinator, so all sessions of a broker would share one of each. That was read from the source, not
measured.

## One addition of partitions, ahead of the records

**Problem.** With 160 workers whose transactions touched up to 13 brokers, the steady p99 was 670–810 ms. Under
transaction version 2 each leader asks the coordinator to add its partitions. The coordinator replicates one addition at a
time and answers the others with `CONCURRENT_TRANSACTIONS`, which the leaders retry every 2 ms (20 by default). So *k*
leaders cost *k* serial replications, after two more for the predecessor's markers and completion.

**Change.** The writer adds all partitions in one `AddPartitionsToTxn`, version 3, and the leaders' own requests then
return without a write. That request marks the open transaction as version 0, which nothing reads: `EndTxn` and the
timeout set the version again (checked in 4.2.2 and 4.4.0). A session whose partitions repeat sends it halfway through its
idle time, and commits the transaction empty if no record follows within a second. The committer seals only when the
addition is done, or one interval later. Three replications remain in a record's wait: the batch, the commit, the marker.

Six brokers on six saturated cores, replication factor 3, 12 synthetic sessions of six tasks, three alternating pairs:

| Leaders per transaction | Build | Commits/s (120) | Broker CPU per commit, ms | Wait p50, ms | Wait p99, ms |
| --- | --- | --- | --- | --- | --- |
| 6 | Before | 43, 34, 32 | 137, 167, 182 | 443, 559, 601 | 739, 938, 1,002 |
| 6 | After | 73, 56, 57 | 79, 100, 100 | 185, 311, 298 | 318, 530, 535 |
| 1 | Before | 119, 119, 113 | 41, 47, 49 | 95, 112, 151 | 179, 205, 291 |
| 1 | After | 113, 108, 117 | 49, 50, 40 | 109, 124, 86 | 198, 236, 176 |

With one leader there is no difference on that machine. The extra request cost a lightly loaded worker 0.009 cores, so it
is now left out when the last commit request took less than a twentieth of the idle time and there is one leader. That
rule came after the table. The three parts of the change were not timed separately.
