# Measuring 0.2.0

[Cluster tests](../docs/cluster-tests.md) and [performance](../docs/performance.md) have the methods. Times are in ms unless stated.

## The full shape

| Run | Fault | Stalls |
| --- | --- | --- |
| d5b32b44, empty | Kill | 1,414; 900; 1,054; 1,047; 1,940; 853; 804; 722; 908; 1,038 |
| | Pause | 1,194; 1,204; 1,245; 934; 1,075; 1,167; 1,509; 1,116; 1,248; 1,570 |
| | Broker restart, with the plain producer's in parentheses, s | 4.1 (2.1); 8.5 (3.8); 9.4 (5.7); 8.5 (6.1); 11.2 (9.8); 5.9 (3.2); 5.8 (4.3); 9.4 (4.7); 12.3 (7.2); 15.4 (9.1); 14.6 (6.1) |
| cf5b364, empty | Kill | 2,174; 2,424; 2,476; 1,979; 2,544 |
| | Pause | 3,271; 3,250; 2,521; 2,986; 2,162 |
| a96496d0, 5 GB | Kill | 1,327; 865; 1,340; 1,081; 864; 707; 736; 781; 618; 1,270 |
| | Pause | 1,428; 1,886; 765; 1,074; 973; 811; 1,188; 1,051; 795; 775 |
| | Cut off | 876; 950; 712; 757; 2,078; 1,814; 1,541; 1,643; 1,502; 1,993 |
| | Power loss | 1,734; 1,732; 2,216; 1,919; 1,562; 1,572; 1,354; 1,153; 989; 1,657 |

- **A kill is within the noise.** Other workers' partitions waited 1.0 to 2.1 s in the same seconds. A trace of f3d2ee0 had, from
  the successor's start: claim 110, fence 290, barrier 380 and commit 600 ms; [markers](marker-queues.md) follow.
- The first broker's restart (20.7 s) is left out, because the backlog of the power loss had not drained. Brokers restarted faster
  than their leaderships returned, and the plain producer used only twelve partitions.
- From the fifth cut on, and for the power losses, stalls doubled. The likely cause is that refuted suspicions put the watchers
  into their overload mode, in which heartbeats decide. That was not traced. A cut took 2 to 8 s to reach all machines.
- R was lost for the 5 GB run. Its commit requests, one replication each, had a median of 17 ms.
- Rolling restarts and the power loss of all are slow on cold one-core JVMs: compilers had 30% of a profile 15 to 30 s after a
  restart. A simulation campaign ran on other machines of the same hosts during those rows of the empty-state run.
- An import made the planner churn until workers held 61 copies instead of 26. In a quarter-size run of d4519462, the transfers
  after that starved running tasks for up to 85 s. Copies now yield to late tasks; the longest such wait at full size was 13.7 s.

## The peer

Three attempts gave no fair figure. The first one's results were not saved. In the second, on cold brokers, threads were fenced
437 times, probably by the 10 s transaction timeout. The third had 96 million correct results, but after two minutes still a p50 of
12 s and a p99 of 135 s, both falling. Each of its transactions waits in nearly all marker queues. Try a longer commit interval.

## 1,000 workers

| Commit | Workers per core | R | p50, p99 | Kill: median, worst | Pause of 5 s | Tasks verified after the last join | Coordinator's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 193df03 with `MarkerPacer` | 2.7 | 42 | 490, 2,000 | 1,326; 1,529 (n=4) | 1,246; 1,506 (n=3) | 18 s | 0.35 |
| d5b32b44, right after the brokers' restart | 3.3 | 56 | 1,600; 9,850 | 2,159; 9,387 | 4,725; 5,536 | 20 s | 0.43 |
| d5b32b44 | 3.3 | 66 | 1,050; 4,900 | 2,846; 5,290 | 5,008; 6,015 | 14 s | 0.38 |

The first run had other machines, so it does not show whether the later code is slower. Its cold start gave 169 wrong verdicts.
The overload rules that followed cut them to about 15, but in these runs they also kept most real pauses from being detected.
Each of a worker's Kafka clients loads the metadata of thousands of partitions by itself when a broker is slow; sharing it is untried.

## The long run

Six workers of 3499747d, three brokers, 5,000 events/s, a window of 20 minutes and a truncation delay of 5. It was meant to last
70 minutes, but a clean-up command for another run ended it after 20. Until then it had 59 faults, and 20 of 24 changelogs were
truncated. After a restart, all 5,907,581 results were correct. It reached neither expiry nor a producer rotation.

## One machine

| Measure | Commit | attest | cf5b364 | Kafka Streams |
| --- | --- | --- | --- | --- |
| Backlog with 20 million IDs, thousand events/s | d5b32b44 | 440; 345; 396 | 325; 379; 372 | 27.5; 24.8; 28.1 |
| The same on another machine | | 317; 275; 307 | 375; 323; 408 | 26.5; 22.5; 26.3 |
| Before G1 was tuned, two machines | a96496d0 | 324; 281; 316; 241 | 349; 365; 415; 347 | |
| 100 million imported IDs | d5b32b44 | 248; 268 | 319; 329 | 30.6; 45.9 |
| New copy of 100 million IDs, s | d5b32b44 | 34.4; 41.7; 36.6; 34.6 | 42.8; 60.4; 50.7; 51.1 | 657 |
| The copies of one of three workers, s | d5b32b44 | 16.8; 7.4; 13.3 | 10.4; 15.2; 21.0 | |
| New copy of 40 million IDs, s | b916cda1 | 16.8 | 22.0 | 236 |

The other faults ran on a96496d0, and the other jobs on b916cda1. [failover-steps.md](failover-steps.md) has the stalls with 5 GB.

## The summary that the manual of 0.2.0 gave

### The full shape

With **empty state**, twelve 8-core brokers used Kafka's own replica assignment, and both releases ran on them in turn. With **5 GB per worker** (16 billion IDs, which no payment repeated), the changelog needed 48 brokers of 3 cores, which replicated in groups of three.

| Measure | Empty state | The same with 0.1.0 | 5 GB per worker | Target |
| --- | --- | --- | --- | --- |
| Correct results; none was wrong | 276 million | 49 million | 237 million | |
| R | 48 ms | 40 ms | not recorded | |
| Steady wait: p50, p99 | 295, 745 ms | 410, 1,400 ms | 205, 505 ms | 170, 300 ms |
| Worker killed, n=10 | 0.97 s (1.94) | 2.42 s (2.54), n=5 | 0.86 s (1.34) | 0.5 (0.8) |
| Worker paused, n=10 | 1.20 s (1.57) | 2.99 s (3.27), n=5 | 1.01 s (1.89) | 0.75 (1) |
| Worker cut off, n=10 | | | 1.52 s (2.08) | 0.75 (1) |
| Power loss of a worker, n=10 | | | 1.61 s (2.22) | 0.75 (1) |
| A zone's 16 workers killed | 1.92 s | | 1.64 s | 1.2 s |
| Power loss of all: from the launch until half and all tasks have committed | 9 s, 22 s | | 11 s, 25 s | 6 s |
| Rolling restart of all workers, a zone every 15 s: longest wait | 5.6 s | | | 1 s |
| Rolling restart of all brokers, one every 20 s | 9.4 s (15.4) | | | A plain producer's 5.7 s (9.8), plus 0.5 |
| Cores per worker process; per broker machine | 0.18; 5.5 | 0.13; 4.9 | 0.17; 2.0 | |

**Every target in this table is missed.** A plain transactional producer with one partition had a median wait of 294 ms beside the first column; [the journal](marker-queues.md) explains that floor.

- **Lost disks.** With 5 GB, the zone's workers returned with empty disks. They had all their copies again after 119 to 194 s (median 156), while the p99 stayed below 0.8 s. One overloaded successor fell 13.7 s behind.
- **Slow disks.** The power loss of all with 5 GB ran on disks limited to 125 MB/s and 3,000 operations a second. Its longest wait was 51 s, against 36 s with empty state. Neither rebuilt a task.
- **False failovers.** Six sessions ended on workers without an injected fault, in 57 worker-hours. The target is one in 50.
- **New topics** had waits of 15 to 30 s under their first load, with both releases.
- The workers of 0.1.0 were stopped before their last 0.2 s of input, so its check reported those results as missing.
- **Kafka Streams has no figure here.** It gave only correct results, but had not worked off the backlog of that first load after four minutes.

### 1,000 workers

The same twelve brokers, empty state and 100,000 events/s. Three or four workers shared each core, with 512 MB of heap. R was 66 ms, and the plain producer's median wait 0.8 s. All 21 million results were correct.

| Measure | Result | Target |
| --- | --- | --- |
| All tasks verified | 38 s after the launch; 14 s after the last worker joined | 20 s after the last start: **missed** |
| The coordinator's process | 0.38 cores | 0.5 |
| Steady wait: p50, p99 | 1.05 s, 4.9 s | |
| Worker killed, n=10 | 2.8 s (5.3) | 0.5 (0.8): **missed** |
| Worker paused for 5 s, n=10 | 5.0 s (6.0) | 0.75 (1): **missed** |
| Sessions of live workers that ended before the first fault | 14 | |

During such an overload, a silent worker keeps its tasks for up to 5 s longer. B brokers complete at most about B² / (1.7 R) transactions a second, so 1,000 workers need more than twelve.

| Control traffic without faults | 160 workers | 1,000 workers |
| --- | --- | --- |
| Requests/s per worker | 16 | 18 |
| Requests/s per broker, mean | 210 | 1,480 |
| Received from the control and heartbeat topics: median worker; coordinator | 1.4 KB/s; 167 KB/s | 3.0 KB/s; 350 KB/s |
