# A paused old instance passed the fence

Found by an independent model tester. 200 payments had 215 and 300 results.

**Cause.** The broker checks no membership for transactional offsets of generation -1.

**Fix.** `ProducerFence` fences the old transactional IDs, and waits for open transactions on the output. Kafka links no
ID to a group. A prefix alone would also stop unrelated producers, and so would every writer of the output, so an ID
needs two signs. `OldGroupMonitor` halts a task if the group commits past its handover.

**Test.** `TakeoverIT`, `ProducerFenceTest`.

**Cost.** Two requests per worker every 2 s while `--start-from-group` is set. An unidentified producer can still
commit; the halt follows its results.
