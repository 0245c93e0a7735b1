# Figures of format version 1

The measurements that were published up to commit cf5b364, before format version 2, the peer network and the new placement. They are the baseline for later work; [docs/performance.md](../docs/performance.md) has the current ones.

## Performance

Each figure here is from one machine; [cluster tests](#tests-on-separate-machines) has those from many, and real power losses. The peers are tuned Kafka Streams 4.4.0 and Flink 2.2.1, with the [settings listed here](../attest-bench/README.md). attest ran with its defaults unless noted.

![The longest wait through the kill of one of three workers](images/kill-2500.svg)

The plot shows each system's median kill of ten in one run: 334 million IDs, three one-core workers on a small machine, commit 51f0097 ([data](images/kill-2500.csv)).

### Method

- **Hardware.** Virtual machines with AMD EPYC cores on shared hosts; Linux, JDK 17, Kafka 4.2.2 without fsync. The **idle machine** has 32 cores and 125 GB. The **busy machine** is the same, with other work at a load average of 14 to 57. A **small machine** has 8 cores and ran one benchmark; its speed varies by a factor of two or more with its host.
- **Code.** Commit 011ac21, unless another is named.
- **Systems** are separate processes, pinned with `taskset`, and driven only through their command line and Kafka. Garbage collection, compilation, flushes and merges run on the same cores.
- **Input** is LZ4-compressed JSON with UUIDs: 100,000 merchants with Zipf-distributed traffic (exponent 1) and 2% duplicates. Event time advances by one window per `--live-ids` events, so IDs expire as fast as they arrive. The stall tests load both systems with the same `--imported-ids`, which do not expire.
- **Every result** is compared with an independent model. A wrong or missing one fails the benchmark.
- A **wait** is the time from an input becoming visible to its result becoming visible, both to a `read_committed` reader. A **stall** is the longest wait of any input across a fault.
- A cell is the median, with the worst value or the range in parentheses. `n` is the number of runs or injections.

### Stalls

Seconds, with twelve partitions and n=10 unless noted. Rates are events/s per worker. A worker has one processing thread on two cores at 2,500/s, and three on three cores at 25,000/s, which the peer needs.

#### With a standby

Three workers, three brokers with replication factor 3, and 334 million IDs: 5 GB per attest worker. **The two systems come from different runs:** attest on the busy machine, and Kafka Streams on the idle one with the benchmark of commits a2ca5a5 to 3d46723. A cut-off holds a worker's traffic in a proxy, which all faults of that run pass through.

| Fault | attest, 2,500/s | Kafka Streams | attest, 25,000/s | Kafka Streams | Target |
| --- | --- | --- | --- | --- | --- |
| None: p99 wait | 0.12 | 0.21 | 0.14 | 0.19 to 0.22 | |
| Worker killed | 1.08 (1.19) | 7.05 (7.34) | 1.19 (1.42) | 7.65 (9.26), n=11 | Median 1.5, worst 2, a third of the peer's: met |
| Worker paused | 1.09 (1.12) | 7.21 (7.36) | 1.10 (1.22) | 8.18 (9.41) | The same: met |
| Worker cut off | 1.00 (1.09) | 7.33 (7.68) | 1.13 (1.28) | 8.31 (8.98) | The same: met |
| Coordinator killed | 1.04 (1.15) | | 1.11 (1.21) | | Worst 2.5: met |
| Worker and disk destroyed (idle machine, f98e4f8) | | | 1.06 (1.20) | 7.44, n=1 | As for a kill: met |
| p99 wait during that rebuild | | | 0.13 (0.18) | 0.64, n=1 | 1.5 times that run's 0.12: met |
| Tasks handed back after a kill | 0.15 (0.16) | 2.71 (3.64) | 0.18 (0.23) | 3.05 (3.64) | 0.5: met |
| Rolling restart, moved tasks | 0.16 (0.18) | | 0.17 (0.33) | 3.92 (6.14) | 0.5: met |
| Rolling restart, other tasks | 0.16 (0.18) | | 0.17 (0.34) | 2.64 (3.72) | No stall: **missed** narrowly |

#### With a standby and little CPU

Three **one-core** workers at 2,500/s on a small machine, whose other five cores ran the brokers and clients. Both systems ran in the same run.

| Fault | attest | Kafka Streams | Target |
| --- | --- | --- | --- |
| **2 million IDs, three brokers.** None: p99 wait, 10 to 20 s after the start | 0.30 to 0.73 | 0.58 to 0.68 | |
| Scale out, moved tasks | 0.51 (0.84) | 4.15 (6.01) | 0.5: **missed** |
| Scale in, moved tasks | 0.41 (0.71) | 2.61 (3.41) | 0.5: **missed** in the worst case |
| Scale out, other tasks | 0.37 (0.99) | 1.57 (1.92) | No stall: **missed** |
| Scale in, other tasks | 0.33 (0.51) | 0.99 (1.19) | The same |
| Broker killed: stall beyond the leader election of 3 to 7 s. No task moved | 1.18 (1.68) | 4.47 (11.6) | 1: **missed** |
| 30 minutes in which each worker shares its core with a busy loop (n=1) | No task moved; longest wait 0.26 | | No false failover: met |
| **334 million IDs, one broker, 51f0097.** Worker and disk destroyed | 1.08 (1.17) | 8.54 (10.2), n=11, ten from other runs | As for a kill: met |
| p99 wait during that rebuild | 0.17 (0.36) | 1.45 (1.82) | 1.5 times that run's 0.13: **missed** in the worst case |

- The stall after a broker's kill [follows the brokers' spare CPU time](kafka-clients.md#a-killed-broker-end-to-end). With 16 cores of the busy machine, at 25,000/s, it was 0.39 and 1.15 s (n=2), and scaling out or in stalled no task for more than 0.35 s (n=3).
- Kafka Streams' stall after a kill is mostly its session timeout of 6 s, the shortest that a default broker allows. With brokers that allow 1 s, and session and transaction timeouts of 1 s, it was 3.03 s (2.40 to 3.28, n=6, measured for 0.1.0), and attest's stall is slightly over a third of that.

#### Without a standby

One worker and one broker on a small machine, with both systems in the same run. The stall includes the start of the JVM.

| Fault | attest, 2,500/s | Kafka Streams | attest, 25,000/s | Kafka Streams | Target |
| --- | --- | --- | --- | --- | --- |
| `kill -9` and restart, 56 million IDs | 1.60 (1.71) | 6.45 (7.01) | 2.72 (3.70) | 10.5 (12.2) | 40% of the peer's: met, at 25% and 26% |
| The same with 225 million IDs, 5.2 GB | 1.59 (1.87) | 5.81 (6.81) | 3.14 (4.18) | 11.5 (13.7) | No growth: met at 2,500/s, **missed** by 15% at 25,000/s |
| The same with the state files dropped from the page cache | 2.33 (2.65) | 8.37 (9.48) | 2.63 (3.68) | 12.6 (14.2) | 4: met. A real power loss on one core [**misses** it](restart.md) |

The growth is uncertain, because series differ by more than that: those of earlier commits gave 6% to 135%, and one that alternated the two sizes gave 15% at 2,500/s.

A lost disk with 100 million IDs was rebuilt on one core, from a changelog with 20 events per commit for attest.

| System | Stall | IDs/s, JVM start included | Target |
| --- | --- | --- | --- |
| attest | 54.7 (47.2 to 59.5) | 1,830,000 (1,680,000 to 2,120,000) | 3 million: **missed** |
| attest at bd82b47, in the same run | 79.4 (71.2 to 93.3), n=9 | 1,260,000 (1,070,000 to 1,410,000) | |
| Kafka Streams, in another run (n=2) | 608 and 631 | 162,000 | |

[The journal](rebuild.md) has the profile. A worker that rebuilds tasks with no standby [raises its other tasks' p99](handover.md#running-tasks-beside-an-owners-rebuild) by a factor of 1.1 to 3.7, against a target of 1.5: **missed**.

### A tenth of the shape

Commit 39aacee on the idle machine: 16 one-core workers, 205 partitions, 900,000 merchants (Zipf 0.8) and 40,000 events/s. Six brokers with replication factor 3 shared 10 cores, a tenth of twelve 8-core brokers, and were over 90% busy in every run. **State began empty, and there was no network delay**, so this does not replace the [cluster tests](#tests-on-separate-machines). A p99 is the median of one-second values over 15 s, after 30 to 40 s of load (the peer: 40 s in the first row, 70 s in the second).

| Measure | attest | attest at 01ab685 | Kafka Streams | Target |
| --- | --- | --- | --- | --- |
| p99 wait, ms, with Kafka's replica assignment and four replica fetchers | 313 (300 to 339), n=3 | 408 (400 to 464), n=3 | 2,215, n=1 | 300: **missed** |
| The same with [aligned topics](../attest-runtime/design/placement.md#the-target) and one fetcher, as in the next rows | 256 (219 to 297), n=3 | 419, n=1 | 1,935 (1,619 to 2,231), n=3 | 300, and half the peer's: met |
| Stall, s, of a worker killed and launched again 4 s later | 1.41 (1.51), n=9 | 1.79 (1.89), n=3 | 27.1 (27.7), n=3 | Median 1.5, worst 2: met |
| Tasks handed back, s | 0.44 (0.59), n=9 | 0.82 (0.82), n=3 | | 0.5: **missed** in the worst case |

Why the peer's stall is four times that on three workers was not traced. [The journal](broker-load.md) has the brokers' profile.

```sh
taskset -c 0-9 ./attest cluster start --directory /data/tenth --brokers 6 --workers 0 --partitions 205 --no-fsync \
  --broker-heap 1500m --broker-property num.replica.fetchers=1
S=--bootstrap-server=127.0.0.1:9092
for i in {10..25}; do taskset -c $i ./attest payments $S --state-directory /data/state-$i & done
# New brokers need several minutes of load to compile their code.
taskset -c 26-30 ./attest check $S --readers 1 --follow 10m --series waits.csv &
taskset -c 26-30 ./attest load $S --merchants 900000 --skew 0.8 --rate 40000 --duration 10m
```

### Throughput

One worker, one broker and 16 partitions, with n=3 unless noted. The systems run in turn on the same cores.

On the idle machine, with 100 million live IDs. A backlog is measured for up to 15 s, after a warm-up of up to 45 s.

| Measure | attest | Kafka Streams | Target |
| --- | --- | --- | --- |
| Events/s, one core | 572,000 (556,000 to 587,000) | 39,000 (36,300 to 40,800) | 10 times the peer: met, at 14.7 |
| Events/s, four cores | 2,070,000 (1,850,000 to 2,190,000) | 153,000 (126,000 to 171,000) | 3.2 times one core: met, at 3.6 |
| Peak resident memory, one core | 1,397 MB | 1,525 MB | 1.5 GB: met, [also with 5 GB of state](../docs/sizing.md#more-state-than-memory) |
| Peak resident memory, four cores | 2,781 MB | 3,093 MB | |
| Local disk per ID, totals and filters included | 22.4 B | 28.4 B | 26 B: met |
| Changelog per ID | 21.8 B | 32.6 B | No larger: met |

[The journal](backlog.md) has the profile.

#### At a fixed rate

On small machines, with 1 million live IDs at 2,500 events/s and 2 million for the hot merchant.

| Measure | attest | Kafka Streams | Target |
| --- | --- | --- | --- |
| Cores used at 2,500 events/s, in the first minute | 0.151 (0.148 to 0.156) | 0.443 (0.433 to 0.483) | |
| After two minutes | 0.083 (0.070 to 0.086) | 0.274 (0.272 to 0.285) | A third of the peer's: met, at 30% |
| After ten minutes (n=1, another machine) | 0.090 | 0.291 | Met, at 31% |
| After two minutes on the idle machine (n=2) | 0.064 and 0.063 | 0.197 and 0.244 | Met, at 32% and 26% |
| Wait after two minutes: p50, p99 | 60 ms, 110 ms | 164 ms, 307 ms | No worse: met |
| That p99 on the idle machine (n=2) | 108 ms | 163 and 183 ms | Met |
| One hot merchant at 152,000 events/s: events/s processed | 152,000, at 0.71 cores | 16,100 and 20,300 (n=2) | 150,000: met |
| The longest wait of another partition meanwhile | 0.28 s | 2.7 s | No starvation: met |

The CPU target is met by less than the noise: [runs of slightly earlier code](steady-cpu.md#results) on the busy machine gave 29% to 42%, and a p99 of 171 to 281 ms for the peer.

#### Other workloads

Events/s on a backlog, with one core and 2 million live IDs. Each row is from a different small machine, or a different time. Those were up to four times slower than the idle machine, and a warm-up of 20 s leaves compilation in the measurement, so compare only within a row.

| Workload | attest | attest at bd82b47 | Kafka Streams |
| --- | --- | --- | --- |
| The usual one | 304,000 (216,000 to 367,000) | 145,000 (90,800 to 207,000) | 10,200 (9,560 to 15,300) |
| The same after a warm-up of 40 s | 222,000 (216,000 to 256,000) | 210,000 (151,000 to 235,000) | 15,700 (13,400 to 17,200) |
| Retry storms | 194,000 (166,000 to 221,000) | | 14,200 (11,700 to 15,200) |
| IDs of 128 characters | 181,000 (178,000 to 205,000) | | 14,100 (12,600 to 15,500) |
| IDs of 28 characters | 451,000 (267,000 to 495,000) | | 17,800 (17,300 to 22,900) |
| 1 million merchants | 84,500 (67,800 to 196,000) | | 17,500 (8,270 to 26,200) |
| The same after a warm-up of 40 s | 394,000 (305,000 to 614,000) | 331,000 (280,000 to 402,000) | 25,200 (22,400 to 27,900) |

On the busy machine at b974e3a, with single runs: 549,000 events/s with 1 partition, and 294,000 with 512 (bd82b47: 222,000). At d745862, 2,048 partitions gave 189,000 (177,000 to 203,000) against 103,000 (101,000 to 127,000) for 01ab685, and 16 partitions 553,000 (480,000 to 569,000) against 494,000 (408,000 to 557,000). At 2,500 events/s on 2,048 partitions, the p99 is 0.9 to 2.1 s and [may be worse than before](many-partitions.md#second-round). Kafka Streams cannot run 2,048 within that machine's 20,000 open files.

[Sizing](../docs/sizing.md#more-state-than-memory) has a billion IDs on one worker, and state larger than memory. There the target of 4 times the peer is met: 9.9 times with IDs, 5.3 times with many totals, and 6.9 times (n=1) with totals that alone exceed the memory.

#### Last measured on 0.1.0

On one core of the busy machine with 2 million live IDs, attest 0.1.0 drained 350,000 events/s (259,000 to 368,000), the tag `first-working` 107,000 (57,700 to 108,000), and Flink with checkpoints every 2 s 39,400 (34,900 to 41,800). At 2,500 events/s Flink used 0.97 cores with a p99 of 1,063 ms, and it restarted in 12.8 s.

### Commands

```sh
./attest bench throughput
./attest bench recovery                      # also writes plots to target/bench

# 100 million IDs: about 60 GB of disk
JAVA_OPTS=-Xmx20g ./attest bench throughput --live-ids 100000000 --backlog 40000000 \
  --warm-up-seconds 45 --seconds 15 --runs 3 --scenarios backlog,backlog-4-cores --directory /data/bench

export JAVA_OPTS=-Xmx9g
./attest bench throughput --scenarios steady --live-ids 1000000 --warm-up-seconds 120 --seconds 30 --runs 3
./attest bench throughput --backlog 22000000 --seconds 15 --runs 3 \
  --scenarios hot-merchant,retry-storm,prefixed-ids,long-ids,1m-merchants,1-partition,512-partitions

# Up to 55 GB of disk. For 25,000 events/s, add --rates 25000 --threads 3 --cores-per-worker 3.
run_recovery() { ./attest bench recovery --live-ids 250000 --injections 10 --discard-input "$@"; }
run_recovery --imported-ids 334000000 --faults kill,kill-coordinator,pause,cut-off,rolling-restart,destroy
run_recovery --imported-ids 2000000 --cores-per-worker 1 --faults scale,kill-broker,soak --soak-seconds 1800
run_recovery --imported-ids 56000000 --brokers 1 --faults restart,restart-4x
run_recovery --imported-ids 225000000 --brokers 1 --faults restart-uncached
run_recovery --imported-ids 100000000 --brokers 1 --cores-per-worker 1 --faults disk-lost

# Flink, and another version of attest
mvn package -DskipTests -Pflink
./attest bench throughput --systems attest,attest-old,flink --launcher attest-old=../old/attest-cli/target/bin/attest
```

## Tests on separate machines

These runs used small virtual machines (AMD EPYC, 4 GB per core, JDK 17), Kafka 4.2.2 with replication factor 3 and no fsync, and the commit that each section names. Workers had default settings, except a truncation delay of 10 s and small segments, which let the import fit on the brokers. The machines shared hosts, differed in speed by a factor of 2 or more, and exchanged traffic through user-space tunnels that used their own cores, with round trips of 2 ms or more. A **wait** is the time from an input becoming visible to its result becoming visible, both to one `read_committed` reader. Steady percentiles are medians of one-second percentiles. Every result was checked with `attest check`.

### Method

```sh
attest cluster broker --directory data --brokers N --node-id I --bind 0.0.0.0 --advertise HOST --voters ... --no-fsync
attest payments --bootstrap-server S --state-directory state                  # on each worker machine
attest load  --bootstrap-server S --import --seed 12 --merchants M --skew 0.8 --first-index F --count C
attest check --bootstrap-server S --imported-seed 12 --imported-count TOTAL --merchants M --skew 0.8 \
  --shards K --shard I --follow 7m --series waits.csv
attest load  --bootstrap-server S --seed 12 --merchants M --skew 0.8 --first-index TOTAL --rate R --duration 7m
```

A power loss kills a machine's processes without closing their connections, drops its unsynced writes and empties the page cache of its state disk.

### Power loss and partitions

Commit 900c2a9. Six one-core workers, six brokers of 4 cores, 78 partitions, 9 million merchants (Zipf 0.8), 2,500 events/s per worker. Each worker had 5.9 to 6.8 GB, retained copies included, on a disk of 7.8 GB. Faults came 15 to 35 s apart, so a worker that took over had often just restarted. All 51 million results were correct, and no task started from a rebuild. The steady p99 was 244 ms.

| Fault | Longest wait: median, worst | Target |
| --- | --- | --- |
| A worker cut off for 5 s, nine times | 1.4 s, 1.8 s | 1.5 s, 2 s: met |
| The coordinator cut off, four times | 2.0 s, 2.7 s | Worst 2.5 s: **missed** |
| Power loss of a worker, nine times | 1.55 s, 2.8 s; eight were under 2 s | 1.5 s, 2 s: **missed** |
| Tasks handed back after a restart | up to 1.5 s | 0.5 s: **missed** |

- A failover is this fast only to a standby that has caught up. After an import, a slow machine's standbys were minutes behind, and tasks waited for their owner to return. [`attest status`](../docs/operations.md#status) counts such standbys.
- At 25,000 events/s per worker, commit 64f706e had a p99 of about 2 s on these machines, so they give no stall figures at that rate.
- Version 0.1.0 also passed 245 faults on such machines, among them power losses of brokers, one-way partitions and destroyed machines. That campaign has not been repeated since.

#### Without a standby

Commit 3d46723. One worker with 225 million IDs and one broker; ten power losses each, after which the whole page cache was emptied. No task was rebuilt. The figures leave out the 0.8 to 1.5 s until the worker was launched again.

| Worker | Stall: median, worst | Target |
| --- | --- | --- |
| Two cores, 25,000 events/s | 3.1 s, 3.3 s | 4 s: met |
| One core, 2,500 events/s | 7.2 s, 11.0 s | 4 s: **missed**; [the journal](restart.md) has the floors |

### A quarter of the shape

Commit b974e3a. 512 partitions, 40 one-core workers in ten zones, 2.25 million merchants (Zipf 0.8), 100,000 events/s. The state held 3.8 billion IDs, 4.3 GB per worker on average. All 96 million results were correct. No task started from a rebuild, and no worker was wrongly declared dead.

The 15 brokers of 3 cores were 60 to 90% busy, and the workers about 30%. Neither the peer nor an earlier commit was measured on them. Workers now send busy brokers fewer requests, which has been measured [on one machine only](#a-tenth-of-the-shape).

| Measure | Result | Target |
| --- | --- | --- |
| Steady wait: p50, p99 | 320 ms, 720 ms | p99 300 ms: **missed** |
| Power loss of one worker, five times | median 2.2 s, worst 2.6 s | 2 s: **missed** |
| One worker cut off | 2.3 s | 2 s: **missed** |
| Power loss of the coordinator | 2.3 s | 2.5 s: met |
| Power loss of a tenth of the workers, all of one zone, twice | 2.3 s, 2.4 s | 2 s: **missed** |
| The same in four zones, restarted after 4 s | 7.7 s | 2 s: **missed** |
| Tasks handed back to a restarted worker | up to 1.5 s | 0.5 s: **missed** |

### The full shape

Commit 64f706e. 2,048 partitions, 160 one-core workers, 9 million merchants (Zipf 0.8), 400,000 events/s for 7 minutes. The state held 16 billion IDs, each on an owner and a standby: 3.5 to 6.3 GB per worker, 4.4 GB on average. The changelog needed more disk than a few machines had, so there were 72 brokers of 3 cores, each replicating within a group of three. Nearly every worker's tasks led on one or two brokers.

All 224 million results, those of a warm-up included, were correct. No task started from a rebuild, no worker was wrongly declared dead, and the largest resident size of a worker was 1,368 MB.

| Measure | attest | Kafka Streams | Target |
| --- | --- | --- | --- |
| Steady wait, p50 | 175-205 ms | 3.1 s | |
| Steady wait, p99 | 375-500 ms | 11 s | 300 ms: **missed**. Half the peer's: met |
| Longest wait in the 90 s before the first fault | 1.0 s | 16 s | |
| Power loss of one worker, five times | median 2.0 s, worst 3.3 s | 38 s (a kill) | 2 s: **missed**. A third of the peer's: met |
| One worker cut off | 3.6 s | | 2 s: **missed** |
| Power loss of the coordinator | 2.6 s | | 2.5 s: **missed** |
| 16 workers killed at once, and restarted with an empty page cache | 10.5 s | | 2 s: **missed** |
| Tasks handed back to a restarted worker | up to 2.1 s | | 0.5 s: **missed** |

- The peer's figures are from an earlier cluster of the same workers, with 78 such brokers and Kafka's default replica assignment, on which attest 0.1.0 had a p99 of 670-810 ms. It had its [tuned settings](../attest-bench/README.md), its default transaction timeout of 10 s, and empty state, and was measured 105 to 135 s after the load began.
- A task has one standby, so losing a tenth of the workers takes both copies of about 1% of the tasks, which then wait for a restart. Standbys in other [zones](../attest-runtime/design/placement.md) avoid that when a zone fails.

### 1,000 workers

Commit 64f706e. 2,048 partitions on the same brokers, 2,000 events/s, no preloaded state. About four or five workers shared each core, with 256 MB of heap, the first-tier compiler only, and their machine as their zone. All 229,636 results were correct.

| Measure | Result | Target |
| --- | --- | --- |
| All tasks running | 54 s after all JVMs were launched; 29 s after the last one had joined | 30 s after the last start: **missed** |
| Coordinator's process | 0.36 cores | under 1: met |
| One worker killed, three times | 1.8 to 2.1 s | 2.5 s: met |
| Power loss of a machine with five workers | 2.1 s | 2.5 s: met |
| The coordinator killed | 1.5 s | 2.5 s: met |
| Workers counted as down while the first tasks started | up to 20 at once, all back within 20 s | |

Tasks were still being balanced in the first 30 s of the load, with waits of up to 3.9 s. The current code [starts faster](first-start.md) with nine real workers among 991 simulated ones, but has not run on 1,000 real ones.
