# Lost input went unnoticed before a task's first position

Found by an independent model tester: a task that had failed on its first record skipped trimmed input, and a task in its first execution skipped compacted input (268 of 6,000 results).

**Cause.** An input without a position stayed at "the log start" until a record was processed, and its cursor accepted gaps until the task next moved.

**Fix.** The first fetched record's offset is a position, and the cursor is opened again without gaps after its first batch. That costs one fetch per new input.

**Test.** `FirstPositionTest`, `StoreFailureTest#failedFirstRecordGivesTheInputAPosition`. A test of the trimming on the simulated log passed without the fix, because that log reports its start in a batch of its own.
