# Two accepted changes of a job gave wrong results

**Found by** a model tester, in rolling deployments under load.

| Change | Result | Cause |
| --- | --- | --- |
| A stage's Serde changes from `Long` to `Double` | Sums of -6.9e19, silently | Both versions write and read the stage, and the definition recorded only the Serdes of stores |
| `table.toStream().to(topic)` is added | A fifth of the waiting records joined a later row | A table with successors is no `materialize` input, so it has no versions, although it is already ahead of its readers |

**Fix of the first.** The definition's semantics record each stage's format, and its change is refused from feature level 5 on (`RewiredStepsTest#stageWithAnotherSerdeNeedsAnotherName`). A stage whose new Serde class writes the same bytes needs another name too.

**Fix of the second.** It was first refused as well, which broke the manual's promise that adding an output works. The wrong guess was that the table would have to stop until its readers have caught up. It does that by itself: with a successor it shares their operator, whose calls run by time. Only the stored versions went unread. A task now reads a store as of each call's time whenever it starts with versions of it, and the refusal and its recorded field are gone.

The same switch lost the [check for compacted rows](compacted-rows.md), which for a `declareTable` input assumed that no reader is behind it. It now uses the times that the former version has recorded.

**Tests.** `RewiredStepsTest#waitingRecordsJoinTheRowsOfTheirTimeWhenTheTableGetsASuccessor`, also with rollbacks, and `CompactedRowTest#recordThatATableHasOvertakenHaltsAfterTheTableHasBecomeCustom`.

**Cost.** One seek for each key-value store when an ordered task starts.

The tester also saw that a late record of a left join gives an unmatched result, which is late for the next window. Like its record, it is counted as late, and the reference now says so.
