# Tables still kept deleted rows

The first three cases remained from [the first fix](expired-tombstones.md). An independent tester found the others, each with 100 of 100 wrong joins. `ExpiredTombstoneTest` has a test for each, and `MissingEvidenceTest` for `verify`.

| Case | Cause | Fix |
| --- | --- | --- |
| Feature level 1 | Its commits have no attributes | A control record supplements them. Without one, as after an older release, stream time is the estimate |
| A processor of `declareTable` | Its stores are unknown, and its calls can have outputs, so it cannot be reloaded | `move-input` refuses without `--skip-results`, and names the repair |
| `verify` predicted no halt | It read no table | It looks for a gap once the retention has passed |
| `delete.retention.ms` was raised after the expiry | Only the time was committed | The retention is committed too |
| A first load outlasted the retention | It was never checked | It is checked from its first row on |
| A table was added again to a store that had stayed | It counted as a first load | It continues at its position |
| The reload revived expired rows and repeated dead letters | It processed old records again | It only deletes the rows that the topics lack |

**Cost.** A first load that lasts longer than the retention halts at a compaction gap. A reload reads the topics once per 16 MiB of keys.
