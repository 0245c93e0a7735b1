# A table join used a later row

**Found by** reviews of the manual, which promises the row at the record's time. A window's result joined the row as of the window's closing. A record that arrived after a later row joined that row, but its own when it was part of a backlog.

**Cause.** A store has only the current row. Ordered jobs keep versions, but only until each reader's *call* has passed them.

**Fix.** `retainRows` keeps each replaced row in the internal store `#row-history`, and `getAt` reads it. The DSL declares that for each joined `table` and `globalTable`, with the delay of the steps before the join. The runtime adds the maximum delay, and at least 5 s. The history is a filter on the table's store, so [the obstacles of the first analysis](open-operator-bugs.md) do not arise: it needs no stage, joins no operators, and changes no agreed definition.

| Question | Decision | Why |
| --- | --- | --- |
| A write's time | With ordered stages that of its call, and otherwise its timestamp | With each record's own timestamp, a table that runs ahead of its readers would change their results |
| A record beyond the retention | Gets the current row, and counts as late | The oldest retained version would hide a table's last update from a stream that lags it, and an inner join would drop that whole stream |
| Aggregates, and topics with the job's own window results | No history | Their rows are written after their timestamps, so a window's result would no longer find the row of the same window |
| Erasable stores | No history | A replaced row would outlast its erasure while stream time stands still |

**Wrong guess.** The retention first had only the maximum delay. The random pipelines set that to 0, and 19 of them failed. A maximum delay says when a record reaches Kafka and not how far it is out of order, so it now only raises the 5 s.

**A regression.** At first every write had the highest time of its table so far. A model tester gave one row a timestamp 20 s ahead, which hid the later updates of all keys for 5 s: 60 of 340 records joined an outdated row, and none with 0.4.0. A write now has its own timestamp, and replaces its key's versions after that (`#rowWithAnEarlyTimestampHidesNoLaterUpdate`).

**Tests.** `TableJoinTimeTest`, with four kinds of table behind a grace period of 20 s and a rebuild. The pipelines' model now joins by timestamp, so every pipeline with a table join checks it. The comparison with Kafka Streams gives table joins records in order, because Kafka Streams joins the latest row.

**Cost.** Each update of a joined table reads the former row, writes three entries and later deletes two. Only a record that is older than its call reads the history. A record that is up to 5 s older than its key's first row now has no row, as it already had none in a backlog. It needs feature level 5.

**Limit.** A version with a shorter grace period shortens the retention at once, so the windows that are still open join the latest row, as before this fix; the same tester showed that. No bounded history covers every late record. A compaction gap is checked for the time of the call, not of the version.
