# A call may use only what its operator has declared

**Problem.** The first version of [logical time](logical-time.md#lookups-in-each-call) learned a store or stage at its first use in a call, and had three waits so that this was rarely too late. Two wrong results remained:

- In 2 of 300 random jobs the first use came too late. Whether such a job halted depended on its backlog, so it could pass its tests and halt in production, once after a result in the wrong order.
- An `UNTIMED` source that filtered by stream time before its table lookup saw time 0, dropped every record, and never reached the lookup that would have corrected its time.

**Options.**

| Option | Result |
| --- | --- |
| More waits | A source cannot wait for a stage that it feeds without one round trip for each timestamp |
| Assume that a caller without lookups uses every store | Every such job with a stage has a cycle |
| The first operator that uses a store owns it | The owner depends on the schedule, and an `UNTIMED` source changes its time at the first use |
| Refuse a factory without a lookup at the start | Refuses correct processors that only forward or call out, and misses partial lookups |
| **Fail each call with an undeclared use** | Chosen |

**Decision.** The graph is fixed before the first call, from the factories' lookups and `uses`. A call that uses anything else fails like one that throws a `TransientException`: it has no effect, is never dead-lettered, and halts its task with the missing name. So the halt depends only on the program and the record, `TestDriver` shows it, and the committed results are those of the declared graph. As with any failing call, other operators do not wait for it. The learned edges, their committed form and the three waits are gone.

Two additions follow from the same rule:

- A factory that fails at the start stops the task. It used to be ignored, and its operator then ran without that factory's stores.
- An `UNTIMED` source without `uses` may not read a stream time that another source advanced in 0.3.0 and no longer does.

**One default stays.** A caller without `uses` is assumed to write to all stages after its own. That is fixed before the first call too, and only delays those stages. Without it, `task.getOutput(stage).emit` in a call would halt, which the migration guide suggests. Ranking stages without a known writer last refused `p → x → y` when only `x → y` was declared, so the order is now that of addition.

**Cost.** The guess was that few programs look stores up in each call, because the manual has always said not to. In the test suite, 65 test methods did. They now declare the same uses, and keep their inputs and expected results. A factory can no longer require a row that arrives later.

## Trial calls came back

Moving those lookups into the factories exposed a regression that the learning had hidden. An `UNTIMED` source that reads a table or shares a store is timed by its own timestamps, so an outlier that it discarded made all its successors join later rows. 0.3.0 had a [trial call](filtered-outlier.md) for this.

A record that is over a second ahead of its partition's time is now first called at that time. If the call uses a store, a stage, stream time, a handover or the partition check, it is discarded and repeated at the record's timestamp. Unlike in 0.3.0, the condition depends only on the partition's records, and a plain output does not count, so a source can write its rejects to a topic. Without the threshold, two interleaved sources would call half their records twice. The floor that a source requests for an idle table stops before the next such record too; at first it covered the whole fetch, and so let the outlier advance every idle partition. The price is a second call, a new processor and at most one offset request for each record of a sparse input. Skipping the trial for the last fetched record was rejected: its successor can arrive between the fetch and the reading of the clock.

## Smaller findings

- A send budget of a 5,000-byte write buffer allowed 15 records for each watermark, and one simulation seed still had 32,000 inputs left after 300 s. Receivers spill what exceeds their memory, so the budget is now at least 64 KiB.
- The budget was divided among the tasks that had reported, so the first task of a start took all of it: 147 large records instead of 42. It is divided among the running ones.
- A lost input position halted a task only if all positions recurred. With a second input that advanced at each acquisition, the task restarted without end. Only the lost input's position counts now.
