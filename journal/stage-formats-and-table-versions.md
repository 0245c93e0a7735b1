# Two accepted changes of a job gave wrong results

**Found by** a model tester, in rolling deployments under load.

| Change | Result | Cause |
| --- | --- | --- |
| A stage's Serde changes from `Long` to `Double` | Sums of -6.9e19, silently | Both versions write and read the stage, and the definition recorded only the Serdes of stores |
| `table.toStream().to(topic)` is added | A fifth of the waiting records joined a later row | A table with successors is no `materialize` input, so it has no versions, although it is already ahead of its readers |

**Fix.** The definition's semantics record each stage's format and the versioned tables, and both changes are refused from feature level 5 on. The second refusal is a limit, not the best fix: the table would have to stop until its readers have caught up, which was not tried.

**Tests.** `RewiredStepsTest.stageWithAnotherSerdeNeedsAnotherName` and `tableThatWouldLoseItsVersionsIsRefused`.

**Cost.** A stage whose new Serde class writes the same bytes needs another name too. A joined table of an ordered job gains its first successor only after it was dropped.

## Open, without an attempt

Tables are held behind a merged source only if that shares no store with a stage. Otherwise a table runs ahead, and after a rollback the version without stages takes its time (`AddedStepsTest`).

The tester also saw that a late record of a left join gives an unmatched result, which is late for the next window. Like its record, it is counted as late, and the reference now says so.
