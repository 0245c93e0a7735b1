# Finishing the benchmark series

**Problem.** The first published stalls had 4 million IDs instead of 5 GB per worker, several series ended before ten
injections, and Kafka Streams had no figure at 25,000 events/s per worker, where it never counted as settled.

## Why Kafka Streams did not settle

Measured on a machine with a load of 30 to 55.

| Setup | Observation |
| --- | --- |
| One worker at 25,000 events/s, one thread on two cores; broker and clients on one core | The thread used 54% of a core and did not settle in 150 s. In 6 of 14 stack samples it waited in `flush` or `commitTransaction`. The broker's core was saturated |
| The same with two threads | 40% each. Settled after 100 s, with a p99 of 485 ms |
| Three workers at 12,500 events/s, two threads on one core; three brokers and the clients on three cores | Workers at 60 to 80%, and the brokers saturated: each spent 26% of a core on requests, 18% on the log cleaner and 20% on its JIT compiler. After a kill, both survivors were at 100% |
| Three workers at 8,333 events/s, one thread on one core: a third of the chosen setup | Settled, with a p99 of about 600 ms. Two kills stalled it for 10.0 and 9.4 s |

A stream thread alternates between 100 ms of processing and a blocking commit. At 22 µs per event it keeps up with 25,000
events/s only while a commit takes under 80 ms, and a failover adds half again. So the likely cause was ours: one thread, and
too few cores for the brokers. **Wrong guesses:** the transaction timeout of 2 s (no log showed a timeout or a rebalance), and
the scan for expired IDs (2 of the 14 samples).

The limit for a prompt result now grows by 5% of the time waited, and a job that has not settled after 150 s gets its
fault regardless. The table counts those cases and shows the p99 before each fault.

## Filling

| Option | Result |
| --- | --- |
| Payments | 100 million took 6 minutes for attest and 14 for Kafka Streams on six cores, and leave 57 bytes of input per ID on each replica for the model. Kept for throughput, where expiry must be part of the work |
| `attest load --import` (chosen for stalls) | 334 million IDs with standbys and three replicas in 6 minutes on six cores. The model recognizes an imported ID by inverting the generator, and half of the duplicates repeat one |
| Writing only the peer's changelog | Not built: its restore takes 6 µs per ID and copy, so 67 core-minutes for two copies of 334 million |
| Writing its changelog, and its RocksDB files from sorted keys (chosen) | 334 million IDs with three replicas in 3 minutes on 16 cores, about as long as attest's import. 26.4 bytes per ID on disk and 31 in the changelog, against 28.6 and 33.2 for a state that has grown. The assignment is unknown beforehand, so all workers get hard links to all tasks |

Workers keep applied import batches for an hour, which was 1.5 times the size of the changelog, so the benchmark deletes
them. Brokers that stayed on their two cores limited the import to half its rate; unmeasured work now uses all cores.

## Series

- attest gives no tasks to a process that was declared dead twice, for 30 s and doubling. A paused worker is therefore
  resumed and then restarted.
- Each reading of the placement started a JVM on the brokers' cores. One `attest status --watch` replaces them.
- A job is settled only when its standbys have caught up. A kill then takes 12 s from one injection to the next.
- **Cutting a rebuild short** by putting the old disk back after 15 s took 45 to 68 s per injection, because the survivors
  had begun to replace its copies, and left 7.3 GB on each disk. Every injection now rebuilds in full.
- In a reused directory, one broker served nearly all requests, since the first to start becomes every partition's leader. The
  benchmark now elects the preferred leaders first; otherwise Kafka would do that five minutes into a series.

## Both systems with the same state

334 million IDs, 25,000 events/s per worker, three threads on three cores per worker, and seven cores for three brokers and
the clients. The two systems ran on the halves of an otherwise idle machine. Medians, with the worst value:

| Fault | attest (n=10) | Kafka Streams | Seconds per injection |
| --- | --- | --- | --- |
| Kill | 1.08 s (1.19) | 7.65 s (9.26, n=7) | 11 and 95 |
| Pause | 1.08 s (1.14) | 8.18 s (9.41, n=10) | 12 and 39 |
| Cut-off | 1.11 s (1.16) | 8.31 s (8.98, n=10) | 12 and 35 |

- With those cores the peer's stall is its session timeout and 1 to 3 s, so the earlier 92 s came from our setup. At a third of
  the rate and the state on one core per worker, it was 11.1 s (n=3).
- The peer counted as settled once every worker ran a task, possibly before its standbys had caught up. It now reports its lag,
  and its tasks must be balanced. A killed worker returns too far behind, and waits for a probing rebalance, at least 60 s.
- **A cut-off** holds a worker's requests and responses in the fault tests' proxy. Only workers pass through it, on a second
  listener. The first version stalled attest for 0.15 s: its `client.id` did not name the worker, so nothing was held. An
  injection that holds no request now fails.
- The peer rebuilds 100 million IDs on one core in 608 and 631 s: 162,000 IDs/s, more than the 106,000 that 5 million gave.
  The check's idle timeout now grows with the state.
- Restarts at 25,000 events/s vary between series. Four series of ten with one build on one machine, at 56 million IDs, had
  medians of 1.28, 2.23, 2.25 and 2.48 s. **Wrong guess:** that the first of them, beside 3.01 s at four times the state, showed
  a growth of 135%. One series for each size cannot measure that growth.
