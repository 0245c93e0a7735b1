# Threads and loops

**Problem.** One core must process 400,000 events/s, a rebuild must not raise the running tasks' p99, a busy processor must not delay heartbeats, and all of it must run in a deterministic simulation. These choices were made by reasoning, before anything could be measured; `throughput.md` has what the profiles said later.

| Option | Consequence |
| --- | --- |
| One thread per worker, blocking in `KafkaConsumer.poll` | A thread can block on only one consumer, and a worker needs three (input, changelog, control). Polling them in turn adds latency or spins. A slow processor delays heartbeats and causes false failovers |
| A separate restore thread | Each promotion hands a store, a cursor and a chain check between threads, on the failover path. Rebuilds use one core however many the worker has |
| **A control loop, and one task loop per thread that holds tasks in every phase. Kafka clients sit on their own threads behind non-blocking cursors and futures** | chosen |

A loop's `step()` never waits. It returns the time until its next deadline, and any completion wakes it. The simulation calls the same `step()`.

- Restores share 256 KiB of changelog per turn of the loop, about 2 ms. A budget per task would add 26 ms per turn with 13 rebuilding tasks.
- The committer is polled between tasks whenever the millisecond changes, so a long turn does not delay a commit.
- A task's first staged work after an acquisition, and its last before a release, commit at once. The input that waited through the failover sets the stall, and waiting for the interval would add up to 100 ms.
- A task changes threads only while `CLOSED`, with its store still open. That keeps one rule for ownership: a move between threads is a release and a claim like any other.
- Every exit from a claim goes through `SUSPENDED`, also after a session error. The first sketch had a separate janitor for the claims of ended sessions. Fencing the own session and then writing the tombstone costs two more round trips on a rare path and removes that class.
