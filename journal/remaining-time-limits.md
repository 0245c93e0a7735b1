# Limits of time and absence that remain

Model reviewers found each in the journal or the manual. Each has a test that is marked as a known bug. Two others have since been [fixed](fast-first-timestamp.md) and [narrowed](lookback-extension.md).

## One timestamp is up to an hour ahead

The payments rules fix that hour. For a library's windows:

| Option | Why not |
| --- | --- |
| Delay the record until the clock reaches it | The records behind it are timely, and still late once it has run |
| Close a window only when the brokers' clock has passed it too | Whether a record is late would depend on when it is processed, so a replay would differ |
| Ignore a timestamp that leads its successors | A record's effect would depend on records that may not exist yet, and sparse input would wait for them |
| A lower limit for the lead | It narrows the error, but a replay would judge stored records otherwise than 0.4.0 has, and slightly fast producers would stop advancing time |
| Advance only up to the brokers' clock | Fast producers keep working, but results depend on when a record is processed, as in the second row |

**Attempt.** [The lower limit was built](../experiments/window-lead/README.md), with the shortest grace period as its value. A record 50 minutes ahead then closed no window of live input. The same two records still gave a late one after a downtime of 50 minutes, so a replay differed from the live run. A producer that is 5 minutes fast, which works today, closed no window at all. It was withdrawn.

In a backlog, no rule can tell an early record before a timely one from a timely record before a late one: Kafka keeps no time of arrival beside the producer's timestamp. A topic with `LogAppendTime` has no early records.

## A worker is paused during `recover repin` or `upgrade remove`

No silence tells a pause from a kill. `reset` therefore [demands a statement](reset-of-paused-worker.md), because it deletes state. Doing so here would add an option to every recovery after a crash. No wrong result is known: a worker that returns is bound to its former topic IDs, or registers again.
