# Requests that slow brokers caused

## Problem

On [one cluster](scale-of-0.4.md#the-second-measurement), a build of 0.4.0 had six times the p99 of 0.3.0, and its workers used 75% more CPU time.

## No regression

A proxy counted the requests of one worker with about 12 tasks and 16 standbys, of 2,048. Two others held the rest. Both builds ran at once
on a busy machine, for 60 s each.

| | 0.3.0 | bc0dfcc3 |
| --- | --- | --- |
| Idle: requests/s; bytes/s sent; cores | 30.3; 4,970; 0.036 | 31.8; 5,036; 0.041 |
| About 90 events/s: the same | 55.5; 35,110; 0.129 | 55.8; 34,075; 0.125 |

Only the probe for added partitions is new: two requests a second, of 60 bytes. The audit's lookups and the rehearsals are under 0.3 a second.
On the next cluster, 0.3.0 also fell to a p99 of 5 s while one broker lost half of its CPU time to its host.

## Two amplifiers, in both releases

| Trigger | Effect | Now |
| --- | --- | --- |
| A response took over 500 ms | That client loaded all partitions again every 2 s: 125 KB/s on each of 160 workers, and 250 KB/s on each of 1,000 | It probes only the broker list until 2 s have passed. The time between reloads then doubles up to 16 s |
| A task stalled | `BrokerProbe` sent each broker up to three requests every 300 to 600 ms. That explains most of the 42,000 `ListOffsets` a second of 1,000 workers | A broker that answers is asked again after a quarter of the stall's duration, at most 5 s |

The price: a cut that begins during a long stall is found up to 5 s later. The run with 1,000 workers was not repeated for these changes alone.

**Wrong guess:** that a standby which probes for a stalled owner can back off too. The coordinator needs its recent answers, and no task moved.
