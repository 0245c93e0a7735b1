# How promises and watermarks travel

**Problem.** In 0.3.0 each task polled the end offsets and the group offsets of all tasks, once for each depth. One ordered stage waited 1.6 s, two waited 10 s, and every worker asked about every partition. With [logical time](logical-time.md), a task needs one number for each stage, the lowest promise of all tasks, and must know from which offset of its partition it holds.

## Where the watermark goes

| Option | Result |
| --- | --- |
| A record in each partition of the stage, as first designed | Not built. A stage can be a topic of the user, whose other consumers would read the records as results. Lag, truncation, the removal of a stage, the audit and the test oracles would each have to skip them, and a rewound task would read old ones again. It needs up to 10,000 replicated appends a second |
| The control topic | Not built. Every starting worker reads its uncompacted tail, and large clusters poll it only every 600 ms |
| Every worker reads all reports | Not built. 160 workers would each read 1.3 MB/s |
| **One record in the heartbeat topic, and an end offset that each task requests after it** | Chosen. Floors already work that way. The executable model of the design passed its 15 scenarios (15 seeds each) and two of its random checks (60 seeds each) with this change |

The cost is one offset lookup for each partition and watermark. It must be [confirmed](deposed-leaders.md): a deposed leader would give an offset before records that the watermark covers. That adds up to three metadata requests, which the tasks of a worker share only within 128 partitions. The coordinator therefore publishes for at most 10,000 partitions a second. The lookups' load on real brokers at 2,048 partitions is not measured.

Reports were to be a tag of the heartbeat. They are keyed records in its partition instead. An extra heartbeat for each commit would have built the report of all copies each time, and changed the timing of failure detection.

## Why stale messages are harmless

- A promise never decreases, so an old report or watermark is only a lower one. Two coordinators compute from the same reports.
- An operator's rewind does lower a promise. It needs a claim, which ends the earlier ones. So a report counts only while its claim is live, and a task accepts only a watermark whose reports include a claim at or after its own. My first idea, the baseline's generation, rises only at `resume`.
- Both messages name the control topic's ID, because claim offsets mean nothing after a reset.
- A probe's ID is random. With a counter, a new coordinator could take an answer to its predecessor's probe for one to its own. Sent counts are not committed, so two reports are compared only within one execution.
- A probe begins only if it could raise a watermark. Otherwise an idle cycle would commit forever.

A task that has read a probe commits even without progress. Repeating its last report with the new ID would save that commit, but would be wrong whenever a record has arrived that the report does not show yet.

## Traffic

Simulated cluster, one stage, 20 records a second in each partition, a commit interval of 100 ms, one run each. The wait is simulated time from an input's append to its result's commit.

| Tasks | Workers | Reports/s | Report bytes/s | Idle | Watermarks/s | Median wait |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 2 | 20 | 20 kB | 2 kB | 20 | 254 ms |
| 128 | 10 | 100 | 81 kB | 8 kB | 20 | 256 ms |
| 512 | 40 | 400 | 325 kB | 32 kB | 18.5 | 256 ms |
| 2,048 | 160 | 1,600 | 1,301 kB | 130 kB | 7.5 | 364 ms |

A watermark record has 56 bytes. An idle job commits nothing and requests no offset for a watermark, but repeats both messages once a second for a reader that has missed one.

## Waits on a real broker

`attest bench stages --records 100000 --seconds 8 --runs 3`: one broker without fsync, one worker on one core of a shared machine, 8 partitions of which one is idle, and 100 records a second. The median of three runs, and their range, in ms:

| Stages | Unordered, median | Ordered, median | Ordered, p99 |
| --- | --- | --- | --- |
| 1 | 192 (189 to 202) | 294 (285 to 295) | 362 (355 to 369) |
| 2 | 282 (279 to 288) | 388 (385 to 388) | 455 (447 to 457) |

Ordering costs about one commit interval, once for the whole chain. That is probably the commit of the idle partition's floor, which needs the highest time of the commit before. The target of 300 ms for one stage is met narrowly, and with replicated brokers it is not measured. At 2,048 partitions the simulation misses it, where the limit on lookups makes watermarks rarer. I tuned nothing.
