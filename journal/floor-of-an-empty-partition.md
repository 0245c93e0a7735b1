# A worker of 0.4.0 ran a backlog at the floor of an empty partition

**Found by** a model tester in a rolling upgrade. A task with an extractor moved from a new worker to an old one, and 5,388 of 6,002 records were late.

**Cause.** [Each partition has its own time](extracted-times-of-partitions.md), and 0.4.0 reads one entry for the source. That entry had the highest floor of any partition. An empty partition's floor follows the most advanced task.

**Fix.** The entry has the lowest floor, or the highest at which a record has run if that is higher. The lowest alone would let a key's later record overtake a delayed one.

**Test.** `ExtractedTimesTest#floorOfAnEmptyPartitionIsNotThatOfItsSource` checks the committed entry.

**Cost.** None.
