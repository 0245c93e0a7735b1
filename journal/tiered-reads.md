# Slow reads from tiered storage

**Problem.** A model tester made each read from tiered storage take 2.5 s. A local partition of the same broker waited for 3.9 s, and the log said "cannot connect".

**Causes.** All partitions that are behind share one connection to a broker, and those at their end can join its requests. A broker answers such a request only when its remote read ends. That exceeded the request timeout of 2 s, and Kafka's network client counts a connection that it has closed after a timeout as a failed one.

| Option | Finding |
| --- | --- |
| A longer timeout | Local partitions still wait, and a dead connection is found later |
| A connection for the partitions of any slow request | No response says which partition was slow, so a local backlog would stay behind the tiered one |
| Look up the local log start of each new cursor | A round trip more in every failover |
| **Look it up when a backlog fetch has taken 250 ms** | Chosen. A position below it is tiered. The fetch is then abandoned, and those cursors use a connection of their own |

Only the last was built. It costs one repeated remote read, and on a broker that is merely slow one more connection and a lookup every 10 s. The tiered connection waits for at least 34 s, or until its broker leaves the cluster.

A connection that a request has ended now reports "no response". Its timeout also doubles after a response that needed more than half of it, so a broker that slows down gradually causes no retry.

**Result.** In the tester's scenario, one run, the local partition's latencies were 0.02 to 0.08 s after the worker's start, and all 10,012 results were right. `TieredStorageIT` holds a remote read until the local partition has been read.

**Limit.** A follower does not answer the lookup. Its fetch first has to time out, which sends the cursor to the leader.
