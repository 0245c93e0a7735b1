# An input runs ahead of a stage that shares its store

**Found** while [ordering the stages](stage-order.md). A timer fires before the repartitioned record that cancels it. A stage with a `MERGED` source, or a second stage, joined a table's later rows.

**Cause.** Depths have separate times.

**Fix, for tables.** A `materialize` input reads nothing and feeds nothing, so it may run ahead if its effects are hidden. The task keeps each replaced row under the time of its replacement, and a call reads and writes the version of its own time. Holding the table back was rejected: a source can first read it at any later record, and a table that catches up then gives its rows another time to live.

**Cost.** In a job with an ordered stage, a row that is ahead of the highest depth costs three more reads, three writes and two deletions. A read by a call that is behind costs a scan. Throughput has not been measured.

**Open, for other processors.** Three designs were examined, and none was implemented.

| Design | Why it fails |
| --- | --- |
| Hold an input at the stage's depth until it first feeds a stage | Other tasks have by then passed that record's time, so a filter that is right today would make late records |
| Fire timers by the highest depth's time from the start | The input then runs ahead of its own timers, and cancels one that was due |
| Versions for every store | The input also reads, and needs what the stage has not written yet |

A definition does not say which processor uses which store or output, so it cannot be refused, and the first shared access can follow the wrong result. One time for all depths needs a round among all tasks per timestamp. The manual gives programs with the right result: an `UNTIMED` source, or a second stage of the same depth.

**Tests.** `StageWithTimersTest` has the tables and the open case. `EventTimeSimulationTest` now writes rows in its `TIMED_SOURCE` topology.
