# Uneven source tasks made records late behind a stage

**Found by** an independent model tester ([first](late-repartitioned-records.md), [second](late-records-between-stages.md)). After an outage, timers fired, entries expired and windows closed before a slower source task's records arrived.

**Cause.** A stage was processed in arrival order, and all stages of a task shared one stream time.

**Fix.** From feature level 3 on, a stage's records go into an internal store, sorted by timestamp but in order within each source, which a header names. The header also has the record's depth: the number of stages that its cause has passed. Each depth has its own stream time, and processes its records after a barrier shows that all tasks have finished the lower depths. The barrier compares offsets, so an idle task holds nothing back, and a worker's tasks share its requests.

**Rejected.** One stream time for all depths needs a round among all tasks for each due timer, so a backlog would never shrink. Watermark records need a message per pair of tasks.

**A bug of the fix.** The new simulation found a record that saw a time 2 ms too late. A stopping worker had paused its sources at offsets of slightly different moments. It now does so only during the rollback of a stage.

**Tests.** `StageWithTimersTest`, `StageTimeTest`, and `EventTimeSimulationTest`, whose model sees only the committed input.

**Cost.** Every such record waits for a barrier, and is written to the changelog once. Windows behind one stage closed after a median of 1.9 s. A backlog or a halt of one task delays the stages of all. Throughput has not been measured.

**Open.** An input runs ahead of the stage that it feeds, so the two have no common order in a store that they share. Below level 3, a rollback to an older release must remain possible, so nothing is buffered.
