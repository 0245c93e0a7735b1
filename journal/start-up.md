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
