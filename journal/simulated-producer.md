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

## Cost

Both comparisons ran on a shared machine at a load average of 90 to 190, and the newer build also has other changes.

| | Before | After |
| --- | --- | --- |
| Simulation, 80 seeds, one run: CPU time | 357 s | 383 s |
| The same, per crash | 170 ms | 174 ms |
| Real writer: CPU time of its threads per commit, ms | 4.1, 3.9, 4.1, 3.9 | 4.3, 4.3, 4.9, 3.9 |
| Median commit, ms | 30, 18, 17, 16 | 16, 15, 24, 14 |

The real runs alternated on one broker: 300 commits of 404 records in 8 partitions, after 300 for the warm-up, which leaves much of
the code interpreted. The mean CPU time is 8% higher, and the ranges overlap. An idle machine must decide whether that is real.

## Mutations

| Mutation | Property that fails | Seed |
| --- | --- | --- |
| `producer-sequence` | `EveryInputGetsItsResult` | 6 |
| `producer-lost-response` | `HaltsOnlyOnDamage` | 9 |
| `producer-timer` | `PlacementSettles` | 4 |
| `producer-repeated-commit` | `StoreReceivesOnlyCommittedRecords` | 9 |
| `tear-confirmation`, which needed real brokers before | `StoreReceivesOnlyCommittedRecords` | 1 |

Whether a test on real brokers also catches the first four was not tried.

## Not simulated

Connections and their handshakes, stale metadata, the bytes of a batch, and markers that Kafka 4.3 skips. The wait for markers
runs, but their repair does not. A repeated commit or registration is confirmed as on Kafka, but the simulated coordinator
never answers one from unreplicated state, so only the models and `UnreplicatedCoordinatorIT` can check that rule.
