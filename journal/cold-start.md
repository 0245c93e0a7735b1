# Starting with a cold page cache

**Problem.** After a power loss of all workers, each with 5 GB of state on one core, results stalled for 23 s; the target
is 4 s. A worker read 1.5 GB for 440 MB of filters and spent half its time in the kernel: on those virtual machines the
first use of any page costs 3 to 4 ms per MB, and an uncached 4 KB read takes 0.45 ms.

| Cause | Change |
| --- | --- |
| Every copy loaded its filters when it was opened, before any placement. As owners claimed their share of memory, filters were loaded again or truncated | A copy has a role. An unplaced one loads nothing, and an owner has its share before it loads |
| Standbys' filters, merges and scrubs competed with the backlog | They wait until each new owner has caught up, at most 10 s per phase. Standbys load one at a time |
| Filters passed through the page cache, so each byte touched two new pages | Direct I/O, unless the range is cached: after `kill -9` the cache is faster than any disk. Scrubs always read the device |
| A lookup and the background job loaded the same filter | One waits for the other |
| Footers were read one after another | They are read in parallel if reads are slow |
| Each total was a serial uncached read, and a standby never reads them | A new owner reads up to 64 MiB of each key-value store in sequence |
| A promoted standby's load could wait behind its queued merge | Loads have their own slot |

The changes were timed only together. Two one-core workers, each with 220 million IDs of 3 bytes in 26 copies and 2,500
events/s, were killed, their files dropped from the page cache, and restarted. The machine's load average was 45 to 55;
runs alternate; results were timed, not checked.

| Series | Longest wait before, s | After, s | Read in the first 4 s, MB |
| --- | --- | --- | --- |
| Killed 19 s after their start | 7.4, 6.8 | 3.4, 4.4 | from 420–480 to 235–305 |
| Killed every 11 s, before any checkpoint, so that the replay grows to 800 commits | 5.1, 6.4 | 5.7, 4.1, 6.1 | from 475 to 200–230 |

On the virtual machines the stall fell from 23 s to 10.4 and 11.2 s, together with changes to placement and to the Kafka
clients. **The target is still missed.** What remains is CPU time: the JVM's start, replay and backlog in code that is not
compiled yet, and the first use of the heap.

A failover to a standby with this state stalled for 1.2 s, as with small state. The 2.6 to 3.2 s at full scale were not
reproduced.

Not tried: a shorter checkpoint interval for owners than for standbys, which would halve the replay for half as many
checkpoints again; and parallel reads for key-value stores above 64 MiB.
