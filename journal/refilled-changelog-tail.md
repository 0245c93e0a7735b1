# A lost tail is refilled under a running owner

**Found by** an independent model tester. The changelog lost its last commit, and another client's aborted transaction took the same offsets. The owner continued, and a worker with an empty disk could not rebuild the task.

**Cause.** An owner does not read its commits back. It only checked that each offset exceeds its parent's.

**Fix.** A log loses its tail only when its leader changes. At each `log.check.interval.ms`, `ChainMonitor` asks where the new leader epochs begin, and checks the hash chain across each of those offsets. A new owner covers every election since the rebuild start, so a restart hides no gap. An idle owner notices a lost tail too.

Requiring consecutive offsets would not help, since the refill was exact. Reading every commit back would double the changelog's traffic.

**Test.** `RefilledTailTest`.

**Cost.** One small request per worker, broker and check, and a few fetches per task and election. The owner commits for up to one interval before it halts. Those results are right, and `reseed` from its disk restores the chain.
