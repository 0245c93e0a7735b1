# A worker's start-up, and the script's JVM options

Without a standby, the stall after `kill -9` includes the JVM's start. All figures here come from a shared 32-core
machine at a load average of 50 to 140, with `-XX:ActiveProcessorCount=1` but no pinning, so they compare options and
are not the product's figures. The measure is the time from `exec` until 16 tasks have their verdict, with one broker
and 2,500 events/s; runs alternate, and the range follows the median.

## Class loading

| Option | Wall, s | CPU, s | Runs |
| --- | --- | --- | --- |
| No archive | 2.35 (2.07–2.37) | 4.6 | 3 |
| Class data sharing archive, first version | 1.47 (1.46–1.75) | 3.4 | 3 |
| *A second series:* first version | 1.60 (1.46–1.74) | 4.3 | 5 |
| List recorded after tasks run, plus every class of our own jars | 1.32 (1.22–1.76) | 3.2 | 5 |
| The same without bytecode verification | 1.67 (1.39–1.78) | 4.1 | 5 |

`-XX:ArchiveClassesAtExit` writes nothing when a worker is killed, and a training run at build time would need a broker.
So the first worker records its class list, and a background shell dumps it, syncs the file and renames it.

Wrong guess: the script took the loading of `EndTxnResponse` as the sign of a first commit. The verifier loads every
response class with the first response, so the list ended before any task ran. `-Xlog:class+load` showed it.

picocli's class files predate Java 6, and JDK 17 did not archive 33 of them; parsing the command line takes about 90 ms.
The worker registers only its own subcommand, and loads Micrometer only with `--http-port`. Neither was timed alone.

## Compilation

With the archive, the two compiler threads use half of a restart's CPU time.

| Option | CPU until the verdicts, s (3 runs) |
| --- | --- |
| Default | 3.3, 3.6, 4.1 |
| Tier 4 thresholds times 20 | 2.7, 3.9, 3.1 |
| Also tier 3 thresholds times 3 to 5 | 2.7, 2.8, 2.8 |

`-XX:TieredStopAtLevel=1` gave 2.2 s but gives up the optimizing compiler, so only tests use it.
`-XX:CompileThresholdScaling` of 4 or 10 cut the CPU time of a backlog of 10 million events from 76–80 s to 67–70 s. Its
restart series was useless: each short-lived worker died before a checkpoint, so the replayed tail grew from run to run.

## The collector

A backlog over 9 million merchants, when the key-value store still had one object per key. Pause figures are CPU time.

| Collector | Events | CPU, s | Longest pause, s | Full collections | Peak resident, MB |
| --- | --- | --- | --- | --- | --- |
| Serial, `-Xms512m -Xmn192m` | 10 M | 178 | 0.65 | 66 | 862 |
| Parallel, `-Xms512m` | 10 M | 148 | 0.96 | 13 | 1,234 |
| G1, 50 ms goal | 10 M | 278 | 0.72 | 2 | 1,419 |
| Serial, initial heap = maximum | 6 M | 107 | 0.73 | 9 | 1,318 |
| The same, tenuring threshold 1 | 6 M | 104 | 0.76 | 9 | 1,322 |
| Parallel, initial heap = maximum | 6 M | 108 | 0.93 | 6 | 1,353 |
| G1, 100 ms goal, initial heap = maximum | 6 M | 185 | 0.37 | 0 | 1,422 |

Serial costs least on one core, but hardly grows a heap that starts small. No collector kept pauses well below the 1 s
failure timeout at an acceptable cost: the cause was millions of objects of medium lifetime, which the store and the
commit path then replaced with large arrays.

## On one pinned core

The figures from here on are from a worker pinned to one core of the same machine, at a load average of 20 to 80, with
one broker and 12 tasks. Identical runs differed by up to 1.7 times. Wall time equalled CPU time within 3%: a restart
waits for nothing but the CPU. Results were timed, not checked.

Of the first 2.2 s of samples, the compilers took 41%, lambda linkage 8%, class loading and linking 9%, picocli 6%,
Kafka's registration of an MBean 4%, string concatenation 2% and the logger's date format 2%.

| Change | Gain by itself |
| --- | --- |
| Tier 4 thresholds times 20 | First results after 3.3–4.8 s before, 2.2–3.6 s after (4 runs). C2 from 0.6–0.8 s to about 0.1 |
| Tier 3 thresholds times 4, or 12; we chose 8 | C1 from 0.7–1.0 s to 0.5–0.7, or 0.4–0.6; the interpreter takes some of it back |
| Both, on a backlog of 7 million events | C2 from 15.4 to 6.1 s, all threads from 56 to 44 s (one run, side by side) |
| Checkpoints after half a second per task, from 5 to 30 s | Not timed alone. With 12 tasks the tail is 6 s instead of 30. A worker makes 2 checkpoints a second instead of 0.4 |
| No merges or scrubbing in the first 5 s | Background threads took up to 2.1 s before the first results, and then up to 0.9 s |
| `-XDstringConcat=inline` | Within the noise: Kafka's classes still link their own concatenations |

| Stall after `kill -9`, s | Before | After |
| --- | --- | --- |
| 2,500 events/s, 50 million IDs, alternating pairs | 2.7, 3.4, 3.6, 4.2 | 1.9, 2.1, 2.7, 2.8 |

The next series lack the delay of merges, except the last one. Their IDs have 4 bytes, so the filters have their real
size and the files do not.

| Series | Stall, s |
| --- | --- |
| 2,500 events/s, 50 million IDs | 3.1, 3.1, 3.5 |
| The same, 200 million IDs, a minute later | 2.0, 2.5, 3.2 |
| The same, with the state evicted from the page cache | 2.9, 3.3, 3.6 |
| 25,000 events/s, 200 million IDs | 4.0, 4.2, 4.5, 7.0, 8.2 |
| The same, with the delay of merges | 4.0, 5.2, 5.3 |

A typical fast restart joins after 0.9 s, has its placement at 1.1 s, its last verdict at 1.6 s and results on every
partition at 1.9 s.

**Not solved at that point: 25,000 events/s.** The worker replays up to 150,000 events and then processes a backlog of 50,000 or more,
mostly before C2 has compiled either path. Also, the tasks that are verified last get no input for 1.5 s, apparently
because the consumer first hands out what it holds for the others. `max.partition.fetch.bytes=49152` cut that gap to
0.3–0.6 s and the stall to 3.2–3.7 s (2 runs). It was not adopted, because a limit below the producers' batch size
should slow a backlog, and that was not measured.

## After the protocol fetcher

One pinned core and 12 tasks again, at a load average of 40 to 90. Three variants ran at once, each on its own core, and
rotated over the cores. Identical runs differed by up to 2 times, so only large gains show. Results were not checked.

| Stall after `kill -9`, s | Released build | Now |
| --- | --- | --- |
| 2,500 events/s | 2.2, 2.8 | 1.9 (1.5–2.1, 9 runs) |
| 25,000 events/s | 5.4 (1 run) | 2.75 (1.7–3.5, 9 runs) |

These two columns were not measured alternately. `attest bench recovery` ran both builds in turn with checked results, three
restarts each: 2.44 (2.37–2.72) against 3.81 s (2.80–3.92) at 2,500 events/s, and 3.10 (3.01–4.12) against 4.52 s
(4.28–4.90) at 25,000.

Most of the gain at 25,000 events/s is the
[fetcher's](kafka-clients.md): with it alone, three runs gave 2.8 to 3.7 s, and every task had input at once.

| Change | Gain by itself |
| --- | --- |
| A task's first prefetch group has 16 records, and each next one twice as many | 2.01 to 1.86 s (9 runs each). The worker used to parse and look up every task's whole backlog before the first result |
| Slices in proportion to the input lag | Not timed alone. With equal slices, the busiest partitions had not caught up 10 s after some restarts, while the light ones had after 4 s |
| No locale providers; no `java.sql` and `java.time` converters in picocli | About 30 and 20 ms of CPU (9 runs each) |
| The logger and Kafka's protocol tables are initialized on a second core | Not timed. They take about 90 ms in the profile |

| Tried without a gain | Mean stall, s, against the same build without it |
| --- | --- |
| Blocking C1 compilation, through a compiler directive, so that nothing is interpreted while it waits in the queue | 2.89 against 2.75, at 25,000 events/s (9 runs each) |
| Tier 3 thresholds at a quarter | 2.68 against 2.75 |
| JDK 25 with `-XX:+AOTClassLinking` in the archive | 2.32 against 1.86 on JDK 17, at 2,500 events/s |

JDK 25's cache with method profiles was not tried: it is written when a JVM exits, which a killed worker never does.
Running two variants on one core, to cancel the noise, only overloaded both.

What is left is spread thinly. Of the first 1.3 s of CPU time, the compilers take 17%, linking lambdas and records' methods
15%, class loading 8%, picocli 8% and the logger 4%. The replayed tail is 3% to 7%, so checkpoints stayed as they were.
The sole worker's election takes 0.1 s.

### The archive and a power loss

The archive's content was synced but its rename was not, and the lock named a process ID. After a reboot, or in a
container where each start has the same ID, that lock looked live, and no worker recorded an archive. The directory is
now synced, and a lock is stale if it names the starting process or is 10 minutes old.
