# CPU time at 2,500 events/s

## Problem

Two minutes after its start a worker with 16 tasks used 0.15 cores, and the peer 0.23; the target is a third of the peer's.

Figures below are thousandths of a core, from second 120 to second 150, on a shared 32-core machine at a load average of up
to 55. Six variants ran side by side on one broker and one input, two per core, with unchecked results. The released build
gave 116 and 139 in two such rounds, so only figures of one round compare. Most are single runs.

The profile is flat: no method has over 2%. Each wake-up finds cold caches, and code that runs 10 to 200 times a second is
interpreted or has profiling counters. The cheapest request takes 0.2 ms, and an event 3.6 µs.

**Floor.** The commit and heartbeat intervals need 45 requests a second (10 fetches, 20 for commits, 10 for heartbeats, 4
for beacons, 1 for offsets): 9 thousandths. The events take 9, and the checkpoints' system calls 6. That is 24, before any
commit record or compilation.

## One fetch per commit

An [earlier attempt](fetcher.md) fetched 25 ms before a commit that ran on a timer, so a slow burst missed it. Now the
fetch runs on the timer, and the commit follows as soon as the records are processed (`InputDeferral`). A slow burst costs
its own duration, and the commit's input is a few milliseconds old instead of up to 25, so the wait falls too.

A thread returns to periodic fetches when that delay averages over 15 ms, and for about ten commits around each
acquisition and release. A release first fetches what was deferred; that input would otherwise wait for the next owner.

## Each change's gain

| Change | Gain by itself |
| --- | --- |
| One fetch per commit | Fetch thread 38 to 13, task thread 41 to 26 |
| No selector sensors; idle store maintenance once a second | Within the noise of the totals. In the profile the sensors took 1.5, and maintenance fell from 9 to 4 |
| A request is written at once (4 system calls instead of 7); small merges share the next checkpoint's manifest; loops instead of streams; fewer control steps; `-XX:-UsePerfData` | Together 75 to 71 without the compilers: control 1.4, the JVM's sampler 0.9, background 0.6. The immediate write is within the noise |
| Fetches, heartbeats and plans on common ticks, with a random phase per process | 71 to 65, and 69 to 62 with deferred fetches outside a session (without the compilers) |
| Tier 3 thresholds at a quarter | 8 to 13 in the second minute, and 2 to 5 afterwards (3 rounds) |
| One wake-up per response, and no step after a commit starts | None in the threads. With fewer calls C2 starts later: 75 to 70 in this window, 84 to 85 in the minute before |

| Thread | Released: CPU | Context switches/s | Now: CPU | Context switches/s |
| --- | --- | --- | --- | --- |
| Tasks | 35.5 | 96 | 20.2 | 47 |
| Input fetch | 32.0 | 194 | 9.4 | 46 |
| Commit | 12.6 | 42 | 9.4 | 40 |
| Checkpoints and merges | 12.2 | 83 | 10.9 | 69 |
| Control, heartbeats, offsets | 14.8 | 70 | 9.8 | 58 |
| Compilers | 8.3 | 15 | 16.4 | 18 |
| All | 116 | 528 | 77 | 287 |

That round lacks the last change. The compilers work in waves: 3 to 51 in windows of 10 to 30 s, for either build.

## Results

`attest bench throughput --scenarios steady --live-ids 1000000`, with checked results. The systems run in turn, and the
machine's load changed meanwhile.

| After | System | Cores | Wait p50, ms | Wait p99, ms | Broker, cores |
| --- | --- | --- | --- | --- | --- |
| 2 minutes | attest | 0.085, 0.089 | 62, 62 | 114, 117 | 0.69, 0.77 |
| | Without the control thread's changes and the JVM options | 0.103, 0.086 | 62, 59 | 113, 113 | 0.58, 0.60 |
| | Kafka Streams | 0.237, 0.302 | 111, 151 | 218, 281 | 0.80, 1.01 |
| 10 minutes | attest, without the control thread's changes | 0.082 | 64 | 119 | 0.55 |
| | Kafka Streams | 0.259 | 110 | 216 | 0.70 |

After two minutes that is 36% and 29% of the peer's. The peer's second run was disturbed, as its waits show; an earlier one
gave 0.232 and a p99 of 171 ms. The long runs were at 0.129 and 0.310 after two minutes, which is 42%. So the target is
**missed** then, at about 37%, and met after ten minutes in one run, at 32%, by less than the noise.

The broker's time includes the load generator's and the checker's requests,
and was not measured for the released build.

## Not adopted

| Option | Result |
| --- | --- |
| Checkpoints every 25 s instead of 7 while the tail is small | Would save about 8, and add an estimated 0.4 to 0.8 s to a restart, which ranks higher. Not built |
| `-XX:TieredStopAtLevel=1` | 78 against 112. It gives up the optimizing compiler, which a backlog needs |
| C1 without profiling (`-XX:-C1ProfileBranches` and four others) | 81 against 112. C2 would have no profiles; the effect on a backlog was not measured |
| Tier 4 thresholds at a quarter | 59 against 76 in the measured window, but 107 against 83 before it and 90 against 64 after it. That only moves a wave |
| No C2 for Kafka's classes and the loops, through a directive or `MaxNodeLimit`; `dontinline` for them; less inlining in C1 or C2 | Within the noise |

Wrong guess: interpreted code was thought to be the main cost. It was 8% of the samples; C1's profiling code was 28%, and
the kernel 23%.
