# The DSL

**Problem.** Card velocity, capture matching and sessions took 23 to 32 lines in the processor API, and about 5 in Kafka Streams. They now take 8, 4 and 5, and the first has a late output.

**Shape.** A separate module on the public API alone, so the runtime has no second way to run a call. Steps between two topics are fused into one call, as a chain of sinks that allocates nothing for a record. A source, a stage and a handler each begin a call, and the builder passes each one's stores and stages to `uses`. The API needed one addition, `countLateRecord`.

| Decision | Alternative, and why not |
| --- | --- |
| Window results keep their key, and a mapper sees the window | A `Windowed<K>` key needs its own Serde, and hides that the stream is still partitioned, so a roll-up would add a stage |
| A later window's grace period grows by the delay of earlier results | In the processor API the user must add it, or every result of the first window is late for the second. The model treats such results as never late, so random pipelines check the sum |
| An extractor's source is `UNTIMED`, and the first stateful step adds a stage | Extracting before the merge of inputs would deserialize ahead in the runtime's record path. The cost is a stage where the key does not change |
| Durations are part of a timer store's name | A changed gap or join window would silently misread the stored timers. The existing check of definitions now refuses it |
| Cycles are found again when the graph is built | The runtime finds them only when a task starts, and names topics and stores instead of steps |

**Sliding windows** keep one partial aggregate for each key and millisecond, and merge them when a window closes. A record costs one update and two timers, and a window one read for each part. Kafka Streams updates every window that contains a record, which is the same order of work as writes. Two stacks would make a window cost O(1), but only if a part never changes after its first window has closed, and a late record still counts in its open windows.

**Sessions** keep a key's open sessions in one entry, so a record costs one read and one write. Moving the timer with each record would add two writes; it moves only when it fires early.

**Joins** keep each record under (key, time, sequence), and a count for each key. The count turns the usual case, no record on the other side, from an empty range scan into a lookup that a filter answers.

A time to live in place of each record's timer was built and removed again. On Nexmark's query 8 it gave 46,100 events for each CPU second (44,200 to 50,900) against 42,600 (42,200 to 49,900), in three alternating runs on a loaded machine. The purge's scans cost what the handlers had, 13% of the samples against 11%. It also kept entries half as long again, and lost a record whose timestamp was over an hour ahead.

**Combining.** Tumbling windows behind `keyBy` become two windows of the same size and grace period, with the stage between them. No record is late at the second, because a handler's record precedes the receiver's handlers of the same time. Hopping windows are left out, since a key that a task sees once would send one partial aggregate for each window. So are merged streams, because the first window's store would join their operators and could close a cycle. Running aggregates emit every update, and cannot be combined.

**Global tables.** The design had one copy for each worker, loaded before its tasks run.

| Option | Verdict |
| --- | --- |
| One copy for each worker | No commit covers it, so a replay after a crash can join other rows |
| Each task reads every partition of the topic | As-of joins without a stage, but a thread's reader has one cursor for each partition, and recovery and the consumer group assume one task for each |
| The tasks that have a partition broadcast it through a stage (chosen) | Needs only inputs with any partition count and `Partitioning.BROADCAST`, and is exact. It costs one copy for each task, and a watermark's wait for each record |

A forwarded table halts at every compaction gap, because the task that sees the gap does not know which keys other tasks will read.

**Wrong guesses.**

- A join with a table that a stage fills returned nothing in its first directed test. The job had no store that depends on time, so its stage was unordered. The random pipelines hid this, because they order every stage. A table join now orders the job's stages.
- Late records were expected to behave as in Kafka Streams everywhere. They do for tumbling and hopping windows. With late records, its sliding windows lacked 4 results that the model has, in the first seed that was tried. Its sessions and joins also use entries that have closed but are still stored, which would give a second final result here.
- An extractor's input with more partitions than tasks failed the random pipelines. Their Kafka timestamps were all equal, so a task read one partition after the other, and the second was late. A task can merge only by Kafka's timestamps, which the manual now says.
- A forwarded table halted again after the operator had accepted its gap, because the task had committed the gap's range just before the halt. An acceptance now ends the range.
- Kafka Streams 4.4 throws at the first record of a sliding window with a time difference of 0, so the comparison omits that case.

**Tests.** `DslModelTest` compares each operation and random pipelines with a model that computes whole streams from the definitions. `PipelineSimulationTest` runs those pipelines under faults, `KafkaStreamsComparisonTest` has the peer's test driver, and `DslExamplesIT` kills workers on a real broker.

An independent model tester wrote two jobs from the manual, and ran them on a real broker under kills against a model in Python. The first had an outer join, sessions, hopping and sliding windows, and 16,853 results. The second added a global table of one partition with tombstones, inputs of 7 and 4 partitions and a combined count, and had 12,419. All were exact.

## Nexmark

The target of three times Kafka Streams' rate is met by one of nine stateful queries, and two are slower than the peer ([figures](../docs/performance.md#nexmark)). The profiles are from a loaded machine, after 20 to 25 s of warm-up.

- The compilers took 35 to 50% of the timed backlog. On query 3, a warm-up of 45 s instead of 25 gave 162,000 events/s instead of 70,000, in single runs. The published runs have 60 s, and were not profiled.
- Queries 3 and 8 send records of 500 bytes through an ordered stage. Query 8 then stores each one, with a count and a timer, and deletes all three; the handler and the processor each took about a third of the task thread. The peer's state never expires in this benchmark.
- Queries 4, 6 and 9 read a row of 500 bytes for each bid, and the store verifies its checksum at each read. The DSL gives no prefetch hints.
- Query 5 updates five windows for each bid. Panes would make that one update, and were not built.
- Query 13's wait is that of the global table's watermark, which the peer does not have.

Combining was not timed by itself: query 7, at 2.7 times the peer, has no run without it.

**Checking the peer.** Its final results cannot be timed behind a repartition, because one task's last record closes the windows of another's backlog. So it emits updates with a long grace period, and the checker compares each key's last value.
