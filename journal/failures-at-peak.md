# Stalls of 0.4.0 against 0.3.0

**The table is incomplete, and most targets are missed or not shown.** No check found a wrong result. The last run of each series on B was stopped before its closing check. Times are the longest wait in seconds; 0.3.0 is 47ff0e59. A *run* is one cluster, and n counts its injections.

| Machine | Set-up |
| --- | --- |
| A | 32 cores, d98ff5b8. Four clusters ran side by side, 0.3.0 first, with one run for each cell. **They overloaded the machine:** most series ended at their time limit, and the host withheld up to 15% of the CPU time |
| B | Two or three cores of a machine at a load average of 100 to 200, f4253f44, one broker. The versions alternated |

All used `attest bench recovery --cores-per-worker 1 --live-ids 100000`, with three workers, 39 partitions and 2,500 events/s for each worker unless noted.

| Failure | Machine and options | 0.3.0 | 0.4.0 | Target |
| --- | --- | --- | --- | --- |
| Kill at 400,000 events/s; the return | See [cost-table.md](cost-table.md) | | | 40%; 30% |
| The same beside busy loops | A: `--workers 4 --rates 40000 --busy-percent 25` | 2.15 (n=1); the return did not settle in time | 0.64, 2.69 (n=2); 1.10 (n=1) | 1.5: **missed** once |
| Kill at light load | B, two workers | 0.78, 0.39 (2 runs) | 0.53 (1 run) | 0.12: **missed** |
| | A | 1.53 (n=1) | 1.47 (n=1) | |
| Pause at light load | B, two workers | 0.86, 0.76 (2 runs) | 0.77 (1 run) | 0.35: **missed** |
| Kills with 2,048 partitions on ten workers | Not run. [An earlier build](saturation.md#result) had 6.7 and 18.4 s | 63 | | 15%, and twice the steady wait |
| A worker with 20 ms reads, for 15 s | A: `--faults slow-disk --rates 25000 --imported-ids 5000000`, 32 MiB of memory | 16.0 (n=1), and it kept its tasks | 1.89 (n=1); it lost all, with `SLOW_DISK` | 3: met |
| A worker with 10% of its CPU, for 15 s | A: `--faults slow-cpu`, the same | 12.3 (n=1), and it kept its tasks | 2.95 (n=1); it lost all, with `SLOW_CPU` | 3: met |
| 2 ms reads on every disk | Not compared: the command had a wrong option. [An earlier build](background-lookups.md#result) reached the rate without headroom | | 0.27 at 8,000 events/s (1 run on five cores of B's machine) | Holds 40,000: not shown |
| All workers killed and restarted | B, two workers | 4.15, 4.86; 4.32 (2 runs) | 7.34, 4.13; 4.05, 3.43 (2 runs) | A third: **missed** |
| | A, medians of three runs | 7.9, 8.4, 5.2 | 7.9, 5.5, 7.0 | |
| | A: `--rates 40000` | Did not settle in time | 18.9 (n=1) | |
| One worker without a standby, restarted | B, 13 partitions | 2.6 (1.8 to 3.4; 4 runs, n=12) | **3.95** (2.4 to 4.8; 5 runs, n=15) | |
| | A | 4.5, 5.4 (medians of 2 runs) | 6.5 (1 run, n=2) | |
| Rolling restart | Only [on 160 machines](restart-order.md#a-rolling-restart) | | | 0.3 above the steady wait: **missed** there |
| Three times as many workers; back | A: `--workers 2 --added-workers 4 --rates 40000` | 0.40; 1.33 (n=1), against a steady 0.20 | 0.59; 0.56 (n=1), against 0.26 | 0.3 above: **missed** by 0.03 |
| A broker killed, beyond a plain producer's stall; its return | A: `--brokers 6` | -0.61; -0.07 (n=1) | 0.06; 0.80 (n=1) | 0.5: the return **missed** |
| Tasks with no replica on that broker | The same | 5.9 | 8.4 | 1: **missed** |
| A zone paused, beyond a plain producer's stall | The same | 0.35 (n=1) | -3.0 (n=1) | 0.5: met |
| 2.8 to 2.9 times the capacity for 60 s: the median task; the worst; tasks moved | A: `--faults overload --overload-rate 130000` | 37.9; 53.6; 2 (n=1) | 35.8; 47.7; 0 (n=1) | No move, no starved task: met. The worst 5 s had 41% of the mean throughput (0.3.0: 52%): **missed** |

Whether the workers on A had their class archive was not checked. Without it, restarts on B took 3.3 to 6.0 s.

**A single worker's restart is still slower than with 0.3.0,** by half here and by a tenth in [another series](cost-table.md). With `-Dattest.defer.profiling=false` it took 3.5 s (3.0 to 4.6; 2 runs, n=6), against 3.8 s in the two runs beside those, so that change shows no gain in this case. In two traced restarts, the time from the join to the last first commit was 2.2 and 2.6 s, against 1.4 and 1.8. The cause was not found. The benchmark kills a worker as soon as it has caught up, so a slower build may also leave itself a longer replay.

## False failovers

`--faults soak --soak-seconds 3600` ran three workers and three brokers on five cores of B's machine. Each worker shared its core with a busy loop, and at times with builds. In the hour **no task moved** and no worker was declared down; three suspicions were refuted. The p99 was 0.54 s, the longest wait 1.21 s, and all 27.5 million results were right.

A model tester's run on seven saturated cores did have false failovers. In one, a worker was silent for 304 ms while two others restarted, and refuted the verdict 9 ms late.

## Floors and attempts

| Miss | Floor | Attempts |
| --- | --- | --- |
| Kill and pause | The age of the uncommitted input, up to one commit cycle, then the detection, and 8 R for the acquisition and its commit. 0.12 s leaves 20 ms for all but the commit interval; a pause adds the timeout of 0.3 s | [failover-timeline.md](failover-timeline.md), [failover-steps.md](failover-steps.md) |
| 2,048 partitions | About 2.5 s on those brokers | [saturation.md](saturation.md#the-floor-and-what-is-still-missed) |
| Restarts | CPU time in a new JVM: two thirds of 0.3.0's stall even with the first tier alone | [restart-order.md](restart-order.md), [restart.md](restart.md), [start-up.md](start-up.md) |
| Planned moves | Two commits above the steady wait: the old owner's last one, and the tombstone, barrier and verification | [restart-order.md](restart-order.md#a-rolling-restart), [handover.md](handover.md) |
| Tasks with no replica on a failed broker | No stall, if each replica group had its own transactions and coordinator | None. A worker's tasks share one transaction |
| A broker's return | The plain producer's stall | None. One injection does not show a cause |
| Throughput in an overload | Constant | [saturation.md](saturation.md#three-times-the-capacity) had 91%. The dip on A was not traced; the machine was shared with three other clusters |
| 2 ms reads | 8.5 µs of CPU time for each event's reads | [background-lookups.md](background-lookups.md) |
