# A truncation deleted the evidence of a tear

**Found by** the simulation, which then injected [tears](torn-transaction.md) into only one in eight runs with a repartition topic.

**Cause.** A task truncated its partition of a repartition topic by its own position. Another task that was down still needed the marker and the aborted records there.

**Fix.** Before such a truncation, the worker checks the last transactions of every task's changelog, and waits while one is torn. The simulation tears transactions in all runs again.

**Test.** `TornRepartitionTest#truncationWaitsForTheRepairOfATaskThatIsDown`.

**Cost.** A worker with a repartition stage reads the end of every changelog partition, at most four times per truncation delay. A task with a tear or without a changelog leader defers the truncation for all.

**Open.** An output's retention can still delete the marker. Take a transaction across an election that has aborted in the changelog, and no worker until the output has expired. Whether the output had committed or aborted, Kafka and the disks then hold the same data, and the second history is healthy.

Other evidence was considered, without an experiment. The coordinator holds the abort in both histories. The group's offsets follow only a confirmed commit, and the write receipt precedes the decision. `DescribeProducers` gives no outcome. It does give the last marker's coordinator epoch, but a successor's second marker makes that equal too.
