# Figures of 0.2.0, 0.3.0 and early builds of 0.4.0

The manual had these tables until 0.4.0. [Performance](../docs/performance.md) has the current ones.

The figures for attest are from builds of **0.2.0**, except for [the CPU time of 0.4.0](#cpu-time-of-040), [ordered stages](#ordered-stages) and [the cost of the checks that 0.3.0 adds](#cost-of-the-checks-in-030).

Each figure here is from one machine; [cluster tests](../docs/cluster-tests.md) has those from many. The peer is tuned Kafka Streams 4.4.0, with the [settings listed here](../attest-bench/README.md). attest ran with its defaults. Several cores, other payment workloads and Flink were last compared [on builds of 0.1.0](format-1-figures.md).

## Method

- **Hardware.** Virtual machines on shared hosts, with 32 AMD EPYC cores and 125 GB unless stated; Linux, JDK 17, Kafka 4.2.2 without fsync. [The journal](cluster-runs.md#one-machine) names the commits and lists every run.
- **Systems** are separate processes, pinned with `taskset`, and driven only through their command line and Kafka. Garbage collection, compilation, flushes and merges run on the same cores.
- **Input** is LZ4-compressed JSON with UUIDs: 100,000 merchants with Zipf-distributed traffic (exponent 1) and 2% duplicates. Event time advances by one window per `--live-ids` events, so IDs expire as fast as they arrive. The stall tests load all systems with the same `--imported-ids`, which do not expire.
- **Every result** is compared with an independent model. A wrong or missing one fails the benchmark.
- A **wait** is the time from an input becoming visible to its result becoming visible, both to a `read_committed` reader. A **stall** is the longest wait of any input across a fault.
- A cell is the median, with the worst value or the range in parentheses.

## Stalls

Seconds, from ten injections unless n is given. Three workers with one standby hold 334 million IDs: 5.3 to 5.9 GB each, or 8.8 GB with Kafka Streams. Each has three threads on three cores; three brokers and the clients share seven more. Two such clusters ran at a time, one with its brokers' logs in memory. All results were correct. [The journal](failover-steps.md#5-gb-per-worker) lists every injection.

| Events/s per worker | Fault | 0.2.0 | 0.1.0 | Kafka Streams | Target |
| --- | --- | --- | --- | --- | --- |
| 2,500 | None: p99 wait | 0.11 | 0.12 | 0.18 | |
| | Worker killed | 0.14 (0.18) | 0.98 (1.05) | 6.85 (7.79) | 0.2 (0.3), and a thirtieth of the peer's |
| | Coordinator killed | 0.16 (0.21) | 1.08 (1.10), n=9 | | 0.2 (0.3) |
| | Worker paused | 0.44 (0.50) | 0.96 (1.07), n=8 | 6.89 (7.74) | 0.4 (0.55): median **missed** |
| | Tasks handed back after a kill | 0.14 (0.15) | 0.14 (0.17) | 2.07 (3.21) | 0.25 (0.4) |
| 25,000 | None: p99 wait | 0.12 | 0.12 | | |
| | Worker killed | 0.16 (0.20) | 1.00 (1.09), n=7 | | 0.2 (0.3) |
| | Coordinator killed | 0.16 (0.20) | 1.05 (1.23), n=7 | | 0.2 (0.3) |
| | Worker paused | 0.45 (0.555) | 0.99 (1.07), n=6 | | 0.4 (0.55): both **missed** |
| | Tasks handed back after a kill | 0.15 (0.16) | 0.15 (0.16), n=7 | | 0.25 (0.4) |

In [an earlier run](format-1-figures.md#with-a-standby) at 25,000 events/s, Kafka Streams stalled for 7.65 s after a kill and 8.18 s after a pause. Each victim is restarted after its fault, so victims are young processes, whose failure timeout is 350 ms instead of 300 ms for a minute.

A destroyed disk was measured with 60 million IDs, two-core workers and 2,500 events/s per worker:

| Fault | 0.2.0, n=5 | 0.1.0, n=3 | Kafka Streams, n=1 |
| --- | --- | --- | --- |
| Worker killed, disk destroyed | 0.14 (0.15) | 0.94 (1.05) | 6.48 |
| p99 wait during that rebuild | 0.12 (0.12) | 0.14 (0.26) | 0.49 |

A killed process closes its [peer connections](../attest-runtime/design/peer-network.md) at once; a machine that loses power does not, and stalls like a paused worker.

## Stability

No process fails, but each of three workers shares its one core with a busy loop and is stopped for 50 of every 100 ms. The network drops 1% of all packets, also between the three brokers. The state has 200,000 IDs, and each worker gets 2,500 events/s. Each version ran for 30 minutes in total, as four clusters side by side for 7.5 minutes. Cells give the range of the four.

| Measure | 0.2.0 | 0.1.0 | Target |
| --- | --- | --- | --- |
| p50 wait, s | 0.41 to 0.45 | 0.44 to 0.54 | |
| p99 wait, s | 1.11 to 1.15 | 1.24 to 1.48 | |
| p99.9 wait, s | 1.37 to 1.57 | 1.56 to 1.84 | No worse |
| Longest wait, s | 1.65 to 2.05 | 1.92 to 2.50 | |
| Tasks moved | 0 | 0 | No flapping |
| Live workers declared down | 0 | 0 | |
| Cores used per worker | 0.076 | 0.051 | |
| Wrong or missing results | 0 of 15.5 million | 0 of 16.3 million | 0 |

The only continuous run of 30 minutes **missed** the target, with a p99.9 of 38.9 s against 13.9 s and ten moves against none. Other work had raised its machine's load average to 320. [The journal](failover-steps.md#stability) has both runs.

## Other faults

Seconds, on 8-core machines that also ran the three brokers: three one-core workers, 60 million IDs and 2,500 events/s per worker. One replicated append took 10 to 24 ms. Each cell has ten injections, or 5 to 10 for the peer. The series ran on different machines.

| Fault | 0.2.0 | 0.1.0 | Kafka Streams | Target |
| --- | --- | --- | --- | --- |
| Worker killed | 0.24 (0.29) | 1.10 (1.36) | 9.4 (11.5) | 0.2 (0.3): median **missed** |
| Coordinator killed | 0.30 (0.44) | 1.07 (1.30) | | 0.2 (0.3): **missed** |
| Worker paused | 0.56 (0.66) | 1.09 (1.14) | 10.3 (12.9) | 0.4 (0.55): **missed** |
| Worker cut off from Kafka | 0.54 (0.78) | 1.13 (1.27) | 8.5 (10.5) | 0.4 (0.55): **missed** |
| A brief pause | 0.52 (0.62) | | | As for a pause |
| Worker cut off from one broker | 1.18 (3.00) | | | 2 (3) |
| Rolling restart: moved tasks | 0.20 (0.22) | 0.21 (0.23) | 6.6 (8.5) | 0.25 (0.4) |
| Broker killed, beyond a plain producer's stall | -0.17 (0.07) | -0.14 (0.32) | 2.7 (4.3) | 0.5 |
| Broker stopped, the same | -0.05 (0.22) | 0.01 (0.24) | | 0.5 |
| Killed broker returns, the same | 0.04 (0.82) | 0.13 (1.26) | 5.5 (11.3) | 0.5: worst **missed** |

No broker's restart moved a task.

A restart on one core is slower than in 0.3.0: 3.6 to 3.9 s against 2.7 to 3.6 s, and 3.0 to 4.3 s against 2.6 to 2.7 s for all workers (`--faults restart,restart-all --live-ids 100000 --rates 2500 --cores-per-worker 1`, three runs each on a shared 32-core machine). That build had a scheduling rule that has since been removed. [The JVM's compilers](failover-timeline.md#a-restart-is-the-compilers-time) cause about half of such a stall under load.

## Faults that cost capacity

A development build of 0.4.0, with four one-core workers at 25,000 events/s each and 1 million IDs. Each row is **one injection**, and all 29 million results were right. Without a fault, the longest wait was 0.17 to 0.38 s.

| Fault | Longest wait, s | |
| --- | --- | --- |
| One worker gets a tenth of its core | 2.4 | It lost all its tasks. Their return: 0.49 s |
| All workers get 3.4 times what they can process, for 20 s | 19.1; the median task 14.9 | No task moved. The worst 5 s had 91% of the mean throughput |
| An owner and its standby are destroyed together | 1.8 for rebuilt tasks, 0.85 for moved ones | Other tasks: 0.60 s |
| Rolling restart | 0.40 for moved tasks | Other tasks: 0.47 s |

```sh
./attest bench recovery --systems attest --workers 4 --cores-per-worker 1 --partitions 48 --live-ids 1000000 \
  --rates 25000 --faults slow-cpu,overload,destroy-two,rolling-restart --injections 1 \
  --fault-seconds 20 --overload-rate 150000 --warm-up-seconds 20 --discard-input
```

[The journal](saturation.md#result) has kills on saturated brokers.

## Throughput

A backlog on one core of an 8-core machine, with one broker and 16 partitions: 15 s after a warm-up of 30 s. The systems ran in turn, three times on each of two machines, or twice with imported IDs.

| Measure | 0.2.0 | 0.1.0 | Kafka Streams |
| --- | --- | --- | --- |
| Events/s with 20 million live IDs | 331,000 (275,000 to 440,000) | 373,000 (323,000 to 408,000) | 26,400 (22,500 to 28,100) |
| Times the peer; the target is 12 | 12.5; by machine 11.7 and 14.4 | 14.1 | |
| Events/s with 100 million imported IDs | 258,000 (248,000 to 268,000) | 324,000 (319,000 to 329,000) | 38,300 (30,600 to 45,900) |
| Times the peer, whose imported IDs are [one sorted run](../attest-bench/README.md#kafka-streams) | 6.7: **missed** | 8.5 | |
| Peak resident memory with 20 million, MB | 1,517 | 1,398 | 1,102 |
| Local disk per ID, totals and filters included | 23.5 B | 23.6 B | 29.2 B |
| Changelog per ID | 22.5 B | 21.9 B | 39.0 B |

[The journal](backlog-regression.md) has the profile. Small commits need [more changelog per ID](../docs/sizing.md).

### CPU time of 0.4.0

Microseconds per event of a one-core worker, for development builds. Each row is **one run** on a busy machine. The targets, half the CPU time and twice the rate of a backlog, were **missed**. [The journal](record-cost.md) has the method and further workloads.

| Workload | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| 40,000 events/s, 13 tasks and 13 standbys, 1.8 million merchants | 7.7 | 8.9 |
| Backlog, 1.1 million merchants | 2.9 | 3.7 |
| Backlog, 100,000 merchants, 20 million imported IDs | 2.8 | 2.9 |
| Backlog, one merchant | 2.2 | 2.1 |

With [2 ms added to each read](background-lookups.md), and a read for every second event, such a worker processed 40,000 events/s for a minute. It used 90% of its core, and the longest wait grew to 3.9 s.

## A new copy

A one-core worker with an empty disk joins the only other one, which has 100 million IDs (2.3 GB) and 2,500 events/s. The time runs from its launch until all its copies have caught up; its warm-up follows. Two 8-core machines ran it, and `cp` with a sync took 2.8 and 4.2 s on them.

| Measure | 0.2.0, n=4 | 0.1.0, n=4 | Kafka Streams, n=1 | Target |
| --- | --- | --- | --- | --- |
| Seconds | 36 (34 to 42) | 51 (43 to 60) | 657 | |
| Million IDs/s | 2.8, or 18 times the peer | 2.0 | 0.15 | 10, or 60 times: **missed** |
| p99 of the running tasks meanwhile, as a multiple | 1.25 (1.50) | 1.45 (1.72) | 0.68 | 1.3: worst **missed** |

## Large state

One worker without a standby has 26 tasks, 1.6 billion IDs and 2,500 checked events/s. Control groups limit it to 4 GB, page cache included, and limit its reads. The stored IDs have 2 bytes, so filters have their real size and files 40% of it; new events have UUIDs and repeat none of those IDs. Waits count from the input's timestamp, so they include the downtime.

**Other work kept the load average at 65 to 150.** At 120 to 290, restarts took up to three times as long as in the table. [The journal](restart.md#16-billion-ids) lists the runs.

| Measure | Result | Target |
| --- | --- | --- |
| p99 on one core, median of each second's, n=2 | 150 and 163 ms; 137 and 141 ms with empty state | 1.2 times |
| Reads/s; resident memory | 105; 2.7 GB | 1,000; 4 GB |
| `kill -9` and restart on two cores, n=4 | 2.1 s (2.0 to 2.3) | 1.5 s: **missed** |
| Another series, against a tenth of the state, n=3 | 2.7 s against 2.5 s | 1.2 times |
| `kill -9` and restart on one core, n=3 | 4.3 s (4.1 to 4.6) | 1.5 s: **missed** |
| Restart with an empty cache at 125 MB/s and 3,000 reads/s, two cores, n=3 | 5.3 s (5.0 to 7.1) | 6 s |
| The same on one core, n=3 | 6.03 s (5.4 to 6.3) | 6 s: **missed** |

Two more figures have their own workloads:

| Measure | Result | Target |
| --- | --- | --- |
| Longest collection per run of a backlog or rebuild, with the launcher on one core | 69 to 90 ms; 146 ms with 9 million merchants | 50 ms: **missed** |
| In a rebuild of over 30 million UUIDs and a backlog, n=1, with Java 17's defaults for 4 GB: two cores (G1); one core (serial) | 20 ms; 82 ms | One core **missed** |
| Changelog per event at 20 events per commit and 9 million merchants, markers included | 35.9 B on a broker; 39.6 B with week-old totals and sweeps, from the store alone | 40 B |

## Other jobs

Thousand events/s on one core of an 8-core machine, from `./attest bench jobs --runs 2`, with one broker and 8 partitions. The jobs use the library with stock Serdes, beside [their Kafka Streams equivalents](../attest-bench/README.md#other-jobs). After a warm-up, a backlog is timed from its commit to its last result, or by the worker's CPU time if that is more. Each cell has the means of two runs in turn for attest and the peer, and their ratio. The target is 3.

| Job | 1,000 keys, 10,000 events per window | A million of each | The same, Zipf-distributed |
| --- | --- | --- | --- |
| Range scans: **missed** | 62, 36: 1.7 | 63, 38: 1.6 | 52, 28: 1.9 |
| Timers | 517, 101: 5.1 | 105, 23: 4.6 | 233, 35: 6.6 |
| Tumbling windows | 661, 159: 4.1 | 194, 38: 5.1 | 437, 103: 4.3 |
| Hopping windows | 197, 57: 3.4 | 43, 9.6: 4.5 | 78, 22: 3.6 |
| Stream-table join | 828, 184: 4.5 | 300, 70: 4.3 | 433, 103: 4.2 |
| Repartitioning | 317, 95: 3.4 | 143, 36: 4.0 | 184, 58: 3.2 |

With in-memory stores, which it must rebuild after any restart, the peer came within a factor of 2.3 on large tumbling windows and 2.5 on the small join. [The journal](other-jobs.md) has those runs and the profiles.

## Nexmark

Thousand events/s on one core, for the [DSL](../docs/dsl.md) and [Kafka Streams](../attest-bench/README.md#nexmark), with one broker and 8 partitions: the median and the range of three alternating runs of 227a2fb3. Eleven such benchmarks ran at once on a 32-core AMD EPYC machine with Java 17. The waits are those of attest and the peer, at 10,000 generated events/s. The targets are a ratio of 3 for a stateful query and 1 for the others, and a wait within 100 ms of the peer's for each stage.

| Query | attest | Kafka Streams | Ratio | Median waits in ms |
| --- | --- | --- | --- | --- |
| 0, pass through | 474 (306 to 502) | 241 (234 to 269) | 2.0 | 85, 72 |
| 1, convert prices | 671 (596 to 755) | 274 (271 to 303) | 2.5 | 69, 64 |
| 2, select bids | 1,872 (1,853 to 1,878) | 1,048 (888 to 1,139) | 1.8 | 92, 71 |
| 3, table join behind a stage | 122 (91 to 126) | 147 (136 to 151) | 0.8, **missed** | 226, 170 |
| 4, mean price by category | 164 (162 to 194) | 155 (141 to 163) | 1.1, **missed** | |
| 5, hot items | 145 (109 to 198) | 68 (54 to 74) | 2.1, **missed** | |
| 6, mean price by seller | 164 (153 to 181) | 150 (131 to 164) | 1.1, **missed** | |
| 7, highest bid | 734 (728 to 784) | 270 (239 to 277) | 2.7, **missed** | |
| 8, stream join behind a stage | 29 (27 to 42) | 37 (31 to 39) | 0.8, **missed** | 226, 178 |
| 9, winning bids | 300 (235 to 331) | 191 (185 to 201) | 1.6, **missed** | |
| 11, sessions | 245 (178 to 247) | 51 (42 to 51) | 4.8 | |
| 13, global table | 468 (399 to 476) | 261 (247 to 263) | 1.8, **missed** | 193, 61, **missed** |

The queries take 92 lines, against the peer's 98. [The journal](dsl.md#nexmark) has the profiles.

```sh
./attest bench nexmark --runs 3 --warm-up-seconds 60 --seconds 6 --wait-seconds 5   # queries 0 to 2 had a warm-up of 20 s
```

## Ordered stages

A job forwards records through one or two repartition stages, with one worker on one core, one broker and 8 partitions, of which one is idle. The wait runs from a record's send to its committed result, at 100 records/s. The builds ran alternately on an idle 32-core machine, three times each. The older one, cbc23a6b, has the engine of 0.3.0.

| Median wait in ms | 8284aa61 | cbc23a6b | Target |
| --- | --- | --- | --- |
| One unordered stage | 183 (183 to 185) | 183 (179 to 184) | |
| One ordered stage | 277 (275 to 279) | 1,651 (1,617 to 1,670) | 300 |
| Two unordered stages | 281 (280 to 287) | 281 (280 to 283) | |
| Two ordered stages | 378 (377 to 378) | 5,902 (5,746 to 6,583) | 600 |

In a backlog, a record took 3.5 µs of CPU time with one ordered stage and 4.3 µs with two, against 11.0 and 19.4 µs before. In three other runs, ordered stages took 2.1 times the CPU time of unordered ones, so the target of 1.5 is **missed** ([profiles](stage-cpu.md)).

Progress traffic grows linearly. On the simulated cluster, with 16 tasks per worker and 50 records/s in total, reports and watermarks take 16, 61, 238 and 893 kB/s for 32, 128, 512 and 2,048 partitions.

```sh
./attest bench stages --seconds 10    # in each checkout
mvn test -pl attest-testkit -am -Dsurefire.failIfNoSpecifiedTests=false -Dtest='WatermarkExchangeTest#traffic*' -Dattest.tasks=2048
```

## Cost of the checks in 0.3.0

Two builds ran alternately on one machine, three times each. The 0.3.0 build precedes the last fixes of the release, and both workloads are smaller than those above.

| | 0.2.0 (39d07dc) | 0.3.0 (c73a547b) |
| --- | --- | --- |
| Median stall after `kill -9`, in s | 0.148, 0.154, 0.148 | 0.271, 0.212, 0.147 |
| Backlog, in 1,000 events/s | 442, 590, 583 | 410, 369, 490 |

The median stall is 0.06 s longer, and the median backlog rate 30% lower. The ranges overlap in both rows.

```sh
./attest bench recovery --systems attest --live-ids 250000 --rates 2500 --threads 3 --cores-per-worker 3 \
    --faults kill --injections 3 --discard-input
./attest bench throughput --systems attest --scenarios backlog --live-ids 2000000 --backlog 14000000 \
    --warm-up-seconds 12 --seconds 8 --runs 1
```

## Reproduce

The benchmarks need Linux and a checkout. They use the cores that `taskset` gives them: workers get the first, and brokers and clients the rest. With its defaults, `bench recovery` takes about 6 minutes; `--help` lists all scenarios. `--directory` keeps the filled state for a later run. `JAVA_OPTS` applies to the benchmark's own JVM only.

```sh
JAVA_OPTS=-Xmx24g ./attest bench throughput --scenarios backlog --live-ids 20000000 --backlog 30000000 \
  --warm-up-seconds 30 --seconds 15 --runs 3
JAVA_OPTS=-Xmx12g ./attest bench recovery --live-ids 250000 --imported-ids 334000000 --rates 2500,25000 \
  --threads 3 --cores-per-worker 3 --faults kill,kill-coordinator,pause --injections 10 \
  --discard-input   # also writes plots to target/bench

# Stability. For packet loss, use a network namespace with the nftables rule "numgen random mod 100 < 1 drop".
./attest bench recovery --systems attest --live-ids 200000 --faults soak --soak-seconds 450 \
  --throttle-percent 50 --cores-per-worker 1 --discard-input
JAVA_OPTS=-Xmx9g ./attest bench copy --live-ids 500000 --imported-ids 100000000

# Flink, and another version of attest
mvn package -DskipTests -Pflink
./attest bench throughput --systems attest,attest-old,flink --launcher attest-old=../old/attest-cli/target/bin/attest
```

100 million live IDs need about 60 GB of disk, and 334 million imported ones (5 GB per worker) up to 55 GB. `./attest bench store` times the windowed set alone, without Kafka.
