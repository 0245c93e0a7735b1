# Wrong results of operators that have no fix yet

Model testers and reviews found these. Each has a test that is expected to fail. The options were judged from the code; none was built.

| Bug and test | Option | Obstacle |
| --- | --- | --- |
| A window's result, or a record that arrives after a later row, joins that later row (`TableJoinTimeTest`) | Read the table's versions by timestamp | Only a `materialize` source of an ordered job has versions, so global tables, aggregated tables and jobs without stages would differ |
| | A history store in the DSL | Its writer joins the table's operator to its readers, so a table that is read before and after a stage becomes a cycle. A late record also needs a retention, which no job states |
| A task merges an extractor's partitions by Kafka's timestamps (`SourcePartitionsTest`) | Merge by the extracted times | A filtered outlier would hold its partition back, and make all its successors late. After a growth, a key's record in the new partition could pass that in the old one |
| | A time for each partition | The same reversal after a growth. The send window also pauses a whole operator, including the partition that holds the watermark |
| A task leads a partition that was just added (`SourcePartitionsTest`) | Probe the partition count for each fetch | One more round trip for every fetch of every job with windows |
| Producers that disagree about a key's partition cause no halt (`SourcePartitionsTest`) | Enforce the [candidate set](unlearned-partitioner.md) in every job | It would halt healthy jobs whose producers have a custom partitioner, or whose state is not by the record's key |
| `requireDeterminism` does not halt at another producer's delayed record in a stage (`SourcePartitionsTest`) | Halt at a record without a header below the operator's time | The records that an unordered version left in the stage look the same |
| An outage with the call stack of a recent bad record is dead-lettered (`RepeatedFailureTest`) | Give every record the 5 s | A series of bad records then takes [5 s each](bad-records.md#retries), as failures [without a stack trace](undecidable-cases.md#a-failure-has-neither-a-stack-trace-nor-a-message) do |
| | Try all failing records of a backlog, discard the effects, and wait once for all | It keeps the throughput, but each bad record still delays its successors by 5 s, and the task must rewind uncommitted work |
| A reload deletes another processor's entries, after [a printed loss](reload-of-a-shared-store.md) (`TableDowntimeTest`) | Keep the entries that no row explains | A row whose tombstone was missed looks the same, unless the store records each entry's writer |
| A global table halts at any gap (`TableDowntimeTest`) | Halt only a join that needs the row | The gap is known in the forwarding task, and would have to reach all readers through the stage |
