# A reset under running workers

**Found by** an independent model tester. After one follower of the heartbeat topic was killed, `attest reset --execute` deleted the topics of two healthy workers and exited with 0.

**Cause.** The guard took 1.2 s without a new heartbeat for a stop. Until Kafka removes a dead follower, the high watermark stands still and hides every heartbeat. `recover repin` and `upgrade remove` had the same guard.

**Fix.** `RunningWorkerCheck` appends an empty record to the heartbeat partition and reads up to it, which shows every heartbeat before it. If a worker has not announced its exit, it repeats this for 10 s, not counting the time that an append takes. `reset` now also deletes the consumer group first: after an interruption, the remaining offsets would halt the next start.

**Test.** `RunningWorkerCheckTest`.

**Cost.** After a kill, these commands take 10 s longer. They need Write on the heartbeat topic, also for a dry run.

**Limits.** Except [for `reset`](reset-of-paused-worker.md), a worker that is paused for longer counts as stopped, which those commands tolerate, and so does one while the heartbeat topic is deleted. `attest status` had [the same mistake](status-without-heartbeats.md).
