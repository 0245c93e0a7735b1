# The targets for CPU time and latency, against 0.3.0

The targets asked for about half of the cost of 0.3.0 (47ff0e59) in ten measures. **One is met, and the others are missed.** [What a worker's CPU time consists of](fixed-costs.md) and [the CPU time of a record](record-cost.md) have the profiles and each change's gain.

## Result

Every result was checked. A cell lists its runs, or their median and range. The builds of 0.4.0 are from its last two hours of development, and all machines were 32-core AMD EPYC virtual machines with Java 17. Absolute figures differ by up to 1.7 times with a machine's other load, so compare only within a row.

| Measure | Runs of each | 0.3.0 | 0.4.0 | Target | Floor |
| --- | --- | --- | --- | --- | --- |
| Workers' cores at 400,000 events/s, of the earlier build 6f58d177 | 3 | 4.4, 3.1, 4.2 | 2.8, 3.1, 3.1 | Half: **missed** | 0.5 |
| Its p99, ms: the median | 3 | 489 | 493 | 40%: **missed** | 130 |
| Its stall after a kill, s: the median | 3 | 0.90 | 0.84 | 40%: **missed** | |
| Its p50 with 2,048 partitions, s. Three further runs timed out | 1 and 2 | 2.46 | 2.84, 2.68 | Half: **missed** | |
| Backlog with 20 million live IDs, 1,000 events/s | 3 | 118, 189, 208 | 122, 203, 215 | Twice: **missed** | 2,100 |
| The same, times Kafka Streams | 3 | 6.1 | 6.5 | 20: **missed** | |
| Backlog with 100 million imported IDs | 3 | 243, 220, 202 | 216, 252, 212 | Twice: **missed** | 2,100 |
| The same, times Kafka Streams | 3 | 6.6 | 6.4 | 12: **missed** | |
| Cores at 2,500 events/s, with 13 tasks and 13 standbys | 3 | 0.116, 0.121, 0.130 | 0.129, 0.132, 0.144 | Half: **missed** | 0.02 |
| p50 with `commit.interval.ms=5`, ms | 3 | 23, 25, 25 | 11, 14, 15 | 15: met | 10 |
| Its p99, ms | 3 | 45, 50, 49 | 28, 36, 35 | 40: met | |
| A new copy of 1.1 GB from a peer, s | 3, and 1 side by side | 15.7, 14.3, 10.2; 12.2 | 18.3, 17.3, 14.5; 11.6 | Half: **missed** | 4 |
| The same from the changelog, s | 3, and 1 side by side | 18.1, 14.9, 14.5; 15.4 | 26.2, 26.3, 25.9; 16.8 | Half: **missed** | 5 |
| Restart on one core without a standby, s | 3 | 2.42 (2.05 to 2.90) | 2.70 (1.92 to 3.30) | Half: **missed** | 0.5 |
| CSV export, µs of CPU time per ID | 3 | 1.47, 1.42, 1.27 | 0.81, 0.82, 0.80 | A quarter: **missed** | 0.2 |
| Range scans, times Kafka Streams | 3 | 1.4, 1.6, 1.6 | 1.3, 1.6, 1.5 | 3: **missed** | |

## Method

| Rows | Set-up |
| --- | --- |
| 400,000 events/s | An otherwise idle machine: six brokers on 14 cores, ten one-core workers with standbys, 128 partitions, 9 million merchants with exponent 0.8, and an empty state. The builds alternated |
| Backlogs, three copies, scans | Eight benchmarks ran at once on separate cores of one machine, which slowed all of them, most in the first minutes. Backlogs and scans alternated the builds. **The copies of 0.4.0 all ran before those of 0.3.0**, so the single pair side by side is the better comparison |
| 2,500 events/s, the pair of copies, the export | [Side by side](fixed-costs.md#method) on a busy machine. The cores are those of the third minute of load |
| 5 ms | See [commit latency](commit-latency.md#the-interval-of-5-ms-checked). It doubles the worker's CPU time |
| Restart | One broker, 100,000 IDs and 2,500 events/s on three cores of a busy machine, one build after the other |

```sh
OLD="--systems attest,attest-old,streams --launcher attest-old=../old/attest-cli/target/bin/attest"
./attest bench throughput $OLD --scenarios 9m-merchants --live-ids 20000000 --backlog 16000000 --warm-up-seconds 22 --seconds 15 --runs 3
./attest bench throughput $OLD --scenarios 9m-merchants --live-ids 1000000 --imported-ids 100000000 --backlog 14000000 --warm-up-seconds 22 --seconds 15 --runs 3
./attest bench copy $OLD --live-ids 500000 --imported-ids 47000000    # for the changelog, add --properties NAME=peer.port=-1
./attest bench jobs $OLD --jobs scans --inputs 1000000:1000000:zipf --runs 3 --warm-up-seconds 25 --seconds 6
./attest bench recovery $OLD --brokers 1 --cores-per-worker 1 --live-ids 100000 --faults restart
```

## Beside the peers

In backlogs and copies, each peer had a benchmark of its own at the same time. Its backlog was 2.5 million events, with a warm-up of 30 s.

| Measure | attest | Kafka Streams | Flink |
| --- | --- | --- | --- |
| Backlog, 9 million merchants, 20 million live IDs, 1,000 events/s, n=3 | 203 (122 to 215) | 31.1 (27.1 to 32.6) | 23.4 (23.3 to 24.8) |
| The same with 100 million imported IDs, n=3 | 216 (212 to 252) | 33.6 (31.8 to 36.7) | It has no import |
| A new copy of 47.5 million IDs, s | 17.3 (14.5 to 18.3), n=3 | 233, n=1 | |
| Range scans, 1,000 events/s, n=3 | 67.4 (37.5 to 68.7) | 42.7 (28.5 to 44.8) | |
| Stall after `kill -9` with a standby, s, n=3 | 0.62 (0.44 to 0.74) | 7.35 (7.14 to 8.48) | |
| Stall when a worker freezes, s, n=3 | 0.59 (0.52 to 0.64) | Not measured | |

The stalls are pessimistic. Two one-core workers, seconds old, had 200,000 IDs and 2,500 events/s each. The broker, the load and the checker shared a third core, on a machine with a load average above 100, and a plain append took 25 ms during attest's series.

## Other workloads

Nanoseconds of CPU time per event in a backlog from an empty state, side by side, with 9 million merchants unless stated. Each row is **one pair**, in which all 8 to 14 million results of both builds were right. Nothing was tuned for them.

| Workload | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Prefixed IDs | 4,306 | 4,206 |
| Long IDs | 5,344 | 4,536 |
| Mixed ID styles | 4,093 | 4,201 |
| Retry storms: half of the events are duplicates | 3,817 | 3,684 |
| IDs that expire after 2 s | 4,602 | 3,939 |
| TLS to the broker | 4,311 | 3,480 |
| One merchant | 1,436 | 1,867 |

**One merchant is slower.** Two more pairs, unchecked, gave 1,457 against 1,791 and 1,609 against 2,051. Counted from the start of the process, they differ by only 5%. The profiles have the same shape, and the cause was not found.

## The floors, and what limits each miss

The floors are calculated. A loop without allocation, error handling, transactions or damage checks takes 0.47 µs for an event of 100,000 merchants, and a rebuild applies one in 0.27 µs. The full rate's floor is those two for 400,000 events, plus 0.02 cores of [requests and checkpoints](steady-cpu.md) for each worker. The export's is a rebuild's floor, and as much again for the text.

| Miss | Limit |
| --- | --- |
| Cores at the full rate | The records are a fifth of a worker. Flushes and merges take 15%, commits 23%, and fetches and membership 18%. Rarer checkpoints or commits would lengthen restarts or waits |
| Backlog | Cache misses in a flat profile. With 9 million merchants the totals take a quarter, the set a quarter, and the output a seventh |
| 2,500 events/s | 450 wakeups a second with cold caches, at rates that latency and failure detection set, and code that is optimized only after hours. Even fully optimized, it takes two thirds of today's time |
| A new copy | The JVM's start and compilers take about 4 s of either. A transfer then spends 2.3 s in TLS and 3.2 in the audit and writes. A rebuild spends 5.7 s in flushes and merges, 3.8 in applying and 1.7 in fetching |
| Restart | [The compilers and class loading](failover-timeline.md#a-restart-is-the-compilers-time) |
| Export | Compression still takes a quarter. Another quarter encodes the state as commit records and decodes them, which is how its digest is verified. The rebuild takes a sixth |
| Range scans | Seeks: 14% in the order of the memtable's keys and 13% in the runs, each a chain of cache misses with checksums. Expiry deletes single entries, 8%, where the peer drops a segment |
