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
| Writing the peer's changelog directly | Not built: its restore takes 6 µs per ID and copy, and 335 million IDs would need 52 GB |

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
