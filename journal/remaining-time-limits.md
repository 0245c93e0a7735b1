# Four limits of time and absence that remain

Model reviewers found each in the journal or the manual. Each has a test that is marked as a known bug. Only the first had a prototype; the others were analysed.

## Brokers and producers are fast from the first record on

**Attempt.** Stream time never passes the workers' clock by over an hour, not even with a first timestamp. That made the known bug's test pass, and broke 4 cases of other tests. In three, of `ClusterChangeTest`, a task stalled that must keep running; the fourth expects today's behaviour. A worker that is hours slow [sees the same](undecidable-cases.md), and the payments rules give its clock no say. It was withdrawn.

**Left to try.** Apply that limit only to a clock on which several workers agree. The simulation's operator would then have to correct slow majorities too.

## One timestamp is up to an hour ahead

The payments rules fix that hour. For a library's windows:

| Option | Why not |
| --- | --- |
| Delay the record until the clock reaches it | The records behind it are timely, and still late once it has run |
| Close a window only when the brokers' clock has passed it too | Whether a record is late would depend on when it is processed, so a replay would differ |
| Ignore a timestamp that leads its successors | A record's effect would depend on records that may not exist yet, and sparse input would wait for them |
| A lower limit for the lead | It narrows the error, but a replay would judge stored records otherwise than 0.4.0 has, and slightly fast producers would stop advancing time |

## The lookback begins with a retry

Whether a record was accepted depends on the ID's records of the preceding window, and so on back to the topic's start. With a retention of about one window, those are deleted. Reading a second window where it is retained would remove nearly all cases. It doubles the first start's read, and begins near the log start, where retention can overtake the task and halt it. It was not built.

No bounded lookback is exact. Let an ID recur every 0.6 windows: every second record is accepted, and only the first one ever written says which. Two topics that differ only in that deleted record have the same retained records and need opposite answers. A second window also turns some errors into accepted duplicates, whereas today's first record of an ID can only keep it for too long.

## A worker is paused during `recover repin` or `upgrade remove`

No silence tells a pause from a kill. `reset` therefore [demands a statement](reset-of-paused-worker.md), because it deletes state. Doing so here would add an option to every recovery after a crash. No wrong result is known: a worker that returns is bound to its former topic IDs, or registers again.
