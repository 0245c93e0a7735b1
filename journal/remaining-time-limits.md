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

## A worker is paused during `recover repin` or `upgrade remove`

No silence tells a pause from a kill. `reset` therefore [demands a statement](reset-of-paused-worker.md), because it deletes state. Doing so here would add an option to every recovery after a crash. No wrong result is known: a worker that returns is bound to its former topic IDs, or registers again.
