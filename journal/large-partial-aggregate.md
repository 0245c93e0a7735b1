# A partial aggregate above 1 MB halted its task

**Found by** a model tester. No task gave results, although every input and output record was small.

**Cause.** A combiner sent each window as one record.

**Fix.** The window store passes a value of over 128 KiB back instead of storing it, and the combiner sends it at once. The store has the serialized size anyway; measuring it in the DSL would serialize each aggregate twice. The record has its cause's timestamp, because the window's end can be too far in the future for the topic.

**Limit.** A larger value that 0.4.0 stored is sent whole. Raise `max.message.bytes` of the stage for it.

**Test.** `ChainedStepsTest.combinedAggregateCanExceedTheSizeOfARecord`.
