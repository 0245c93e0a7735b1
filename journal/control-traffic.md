# Control traffic at 1,000 workers

**Problem.** On 160 machines an append to the control topic took 2 to 3 R, where R is one replicated append, and a failover has two in series. Every worker waited on that partition in a fetch.

A probe on one loaded machine, with three brokers and plain sockets as readers; medians of 24 appends, two runs each:

| Readers | Append, ms | p99 of another partition on the same replicas, ms |
| --- | --- | --- |
| None | 2.7, 2.6 | 4, 8 |
| 160 waiting | 6.6, 10.9 | 4, 8 |
| 1,000 waiting | 30, 35 | 15, 19 |
| 950 polling every 0.6 to 0.9 s, 50 waiting | 5.3, 4.6 | 9, 8 |

The leader completes the waiting fetches one after another, in the follower's request that raises the high watermark. So two leader heartbeats a second also delay the transactions on those replicas.

## Options

| Option | Why not, or why |
| --- | --- |
| Several control partitions | Claims need only a per-task order, but successors follow from the order of reports and placements, and feature level 1 has one partition |
| Fetch from followers | The same work, on their replication threads |
| Poll, and wake readers over the peer network | A suspect must refute at once exactly when its peer packets are lost |
| **Poll, and wake readers through further partitions of the heartbeat topic** | Chosen. It needs no new topic, ACL or record format. A notification wakes about 16 of 1,000 workers, and a lost one costs one poll interval |

A poll interval must exceed that of the leader heartbeats. Otherwise a poll finds nothing, and waits at the broker after all. Halts, requests to probe a broker and new standbys send no notification, so they can arrive 0.9 s later.

**Heartbeats stay on one partition.** Their total is 800 a second at 160 workers and 1,250 at 1,000, and only three workers read them. Spreading would save no request, and each partition would need its own echo. But the longer interval applied only from 5 s after a worker's first claim, so a cold start had 5,000 a second. It now applies from the start.

## Other terms

| Term | Before | Now |
| --- | --- | --- |
| The topic check of each acquisition | all 8,192 partitions, about 350 kB, on the thread that fences use | the last partition of each topic |
| Offsets for lag tools, all on one partition | 1 per thread and second | 200 a second in all, at one thread per worker |
| A plan on the coordinator's control thread | 100,000 candidates per stage. One cold coordinator was declared dead during its first balancing | also at most 50 ms per stage, and a third of the thread's time |

## Measured

1,000 real workers, 2,048 tasks, 12 brokers; 20 s of steady state, as means per worker and second:

| Client | Requests | Received, kB | Where it goes |
| --- | --- | --- | --- |
| `append` | 1.8 | 0.3 | 1.3 to the heartbeat leader |
| `control` | 1.9 | 1.7 | 1.4 to the control leader |
| `heartbeat` | 1.9 | 1.6 | all brokers. The busiest reader of heartbeats had 81 requests and 270 kB |
| `request` | 3.2 | 9.3 | all brokers. The bytes are the periodic checks |
| Data clients, for comparison | 41 | 30 | |

Each client's figure includes 0.5 probes of the broker list. So the two leaders get about 1,300 requests a second beyond the 510 that each broker has. The coordinator used 0.35 cores. After four kills, the last first commit came 0.41 to 0.58 s later.

Counted from the code, 160 workers have about 13 such requests each, because their heartbeats and offsets are more frequent: 170 per broker on average, against 730 at 1,000. A failover at 1,000 workers is about ten records, which wake about 50 workers; the others get them with their next poll. A cold start is about 10,000 records, which every worker reads.

## What the first run showed

All tasks were verified 18 s after the last join. But brokers and workers were overloaded for 40 s, and each worker read 5.8 MB of control records and 12 MB of answers to lookups. 60 live workers were declared dead for late heartbeats: the allowance for a start had ended, since every task was running. [overload.md](overload.md) has the change.

Still proportional to workers times partitions: the periodic check every 30 s, and on Kafka 4.3 and later the search for skipped markers.
