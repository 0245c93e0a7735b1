# A restore held the input since its snapshot on the heap

Found by a model tester in the code. The plan of a task kept a summary of every record and result since the snapshot. A failover of a grown input did so on up to 64 threads.

**Fix.** The pages of a partition are soft references, and a dropped one is fetched again. A fixed cache would make every restore read its input several times, and would still be held once for each task. A failover pairs the known mirror's records with the results as two streams, and keeps only the records of other producers.

**Test.** `PagedRecordsTest`.

**Remainder.** The IDs of the replay are still collected if an import follows the snapshot, and a grown input's order has one entry for each change of partition.
