# A task with few keys accepted a moved key

**Found by** a model tester. After an input grew from 4 to 6 to 8 partitions, one of five keys restarted its count without a halt.

**Cause.** A task admitted a key if any hash fitted it and the task's own earlier keys. With one or two keys, a wrong hash often does.

**Fix.** Jobs without a partition check now share their evidence in the [candidate set](unlearned-partitioner.md), which takes at most two updates from each task. After a growth, a key needs a hash that fits all tasks. A task reports the union over its inputs, and never removes the last hash, so inputs with different hashes cause no new halt.

**Limits.** An input without keys keeps all hashes in that union. Evidence of 0.4.0 is shared once its task has run on this release.

**Test.** `MovedKeyTest`.
