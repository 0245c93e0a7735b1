# A task's partitions made each other late behind an extractor

**Found by** the random pipelines, whose input was then [changed to avoid it](dsl.md). A task with two partitions of a stream with a timestamp extractor merged them by Kafka's timestamps. The partition that came first set the source's time, so the other's records missed their windows.

**Cause.** Such a source had one time, the largest timestamp that it had emitted from any partition.

**Fix.** Each partition has its own time and floor (`PartitionTimes`), and the source promises the lowest. The task still reads them by Kafka's timestamps, and the stage sorts the records, as it does those of different tasks. [The first analysis](open-operator-bugs.md) saw two obstacles, and the code met two more:

| Obstacle | Solution |
| --- | --- |
| After a growth, a key's record in its new partition could pass that in the old one | A key that the producers' hash now puts in a higher partition raises the higher partitions to its time |
| The send window pauses the whole source, including the partition that holds the watermark | Records count at the lowest time of the partitions that have any, and a partition below the counted times may send |
| A drain stopped the source at the first record beyond the stop time, which would make the others' backlog late | It holds only that partition, unless one of its last 64 keys has moved |
| A version without these times would send a key's next record too early | The source's own entry in the commit has the highest times, and 0.4.0 reads only that |

**Rejected.** Waiting for empty partitions as a timed source does: a floor covers the fetched records only if their times are known, so each record would need a round trip. Remembering the time of each key instead of using the hash needs memory that grows with the lag between the partitions.

**Open.** With one task or a custom partitioner, no hash is known, and among a task's first keys several are possible. A key that may have moved then keeps its order, at the price of late records, because the order is the stronger promise. `withAnyPartitionCount()` states that no key has one.

**Tests.** `ExtractedTimesTest`: six partitions that lag each other, with a small send window, kills and drains; three partition counts with stale producers; an empty partition. The pipelines' Kafka timestamps now put one partition after the other.

**Cost.** An empty partition delays the stage by the maximum delay, as that of another task does. The receivers hold or spill what one partition is ahead. A keyed input needs one more hash for each record outside a task's highest partition.
