# A combiner wrote a key's late records to every partition

**Found by** a model tester. A count of the late topic gave one key four states.

**Cause.** Late records go to their task's partition, and a combiner runs in the task of the former key.

**Fix.** A topic that a combiner writes late records to is partitioned by key hash.

**Test.** `ChainedStepsTest.lateRecordsOfACombinerAreInThePartitionOfTheirKey`.
