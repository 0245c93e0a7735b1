# Concurrent `recover dead-letter` commands copied a record twice

Found by an independent model tester.

**Cause.** The search for an earlier copy and the write were not atomic. A late command could also register its request after the other's copy, and so search past it.

**Fix.** The commands for one task share a transactional ID. Each fences the others, searches for a committed copy, and writes in a transaction. A new request is refused if the task has passed the record after the target's end offset was read.

**Test.** `ConcurrentDeadLetterIT`.

**Cost.** A `read_uncommitted` reader can see an aborted copy.

The option works at a held feature level 2 once all workers run 0.3.0. It stays refused beside a worker of 0.2.0, whose commits do not tell a skip from a successful retry.
