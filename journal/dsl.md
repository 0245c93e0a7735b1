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

**Wrong guesses.**

- A join with a table that a stage fills returned nothing in its first directed test. The job had no store that depends on time, so its stage was unordered. The random pipelines hid this, because they order every stage. A table join now orders the job's stages.
- Late records were expected to behave as in Kafka Streams everywhere. They do for tumbling and hopping windows. With late records, its sliding windows lacked 4 results that the model has, in the first seed that was tried. Its sessions and joins also use entries that have closed but are still stored, which would give a second final result here.
- Kafka Streams 4.4 throws at the first record of a sliding window with a time difference of 0, so the comparison omits that case.

**Tests.** `DslModelTest` compares each operation and random pipelines with a model that computes whole streams from the definitions. `PipelineSimulationTest` runs those pipelines under faults, `KafkaStreamsComparisonTest` has the peer's test driver, and `DslExamplesIT` kills workers on a real broker.
