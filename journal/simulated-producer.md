# The real commit sequence in the simulation

**Problem.** The simulation had its own transactional producer, of 364 lines. It shared the output indexes, the gap check and the
marker check with the real one, but not their order, nor retries, sequence numbers, the registration of partitions, the epoch
lookup, early and empty transactions, or pacing. No seed could catch a mutation of `TransactionalProducer`. Overlapping commits
would have had to be written twice, and only the copy would have met generated faults.

| Option | Outcome |
| --- | --- |
| Keep the blocking code, and run each producer on a thread that the scheduler resumes | Java 17 has no virtual threads. Each request would cost two context switches, and each run would leave threads to end. Not built |
| Simulate Kafka's request classes, below `BrokerConnections` | The packaged module relocates them, so the test kit cannot name them (`client-versions.md`). Not built |
| Futures, with a real transport that blocks and returns completed ones | The least change, but the two would interleave differently, and commits could never overlap. Not built |
| **Futures on an event loop, above single typed requests** | Chosen |

`dev.attest.log.transaction` has all decisions. A `ProducerTransport` makes one attempt of a request, and an `EventLoop` has the
clock, timers and network polls. Each blocking `poll` became `pollNetwork`, so the requests and their order are unchanged. An idle
producer still sleeps without polling, and a commit still crosses one thread boundary in each direction.

The simulated transport cuts batches at random, loses each batch of a request separately, and detects repeated batches by their
sequence numbers, as a leader does. A producer's failure that no broker can cause, such as a `NullPointerException`, fails the run.

## What the old model had hidden

- It registered no partitions, so three tests could block the coordinator and still expect records in the changelog.
- Its commit request had no timeout. A real one ends after `delivery.timeout.ms`.
- It had no transactions without records, which every acquisition can begin. A tear now waits for one with records.
- A test of a lost last record passed only because one input was still unprocessed. The task halts there, as it should.

## Not simulated

Connections and their handshakes, stale metadata, the bytes of a batch, and markers that Kafka 4.3 skips. The wait for markers
runs, but their repair does not.
