# A second table's backlog needed `--skip-results`

**Found** from a tester's lead. `move-input` refused a table's reload because another table had unprocessed rows. The option that it demanded also disables the [check of later calls](table-catch-up.md).

**Cause.** Every other input counted as a reader of the table.

**Fix.** The command ignores inputs that the last commit shows as compacted tables. If a declared table's call is due too early, the task halts before it.

**Tests.** `ExpiredTombstoneTest#backlogOfASecondTableTopicNeedsNoSkippedResults` and `#backlogOfADeclaredTableJoinsNoPartialTable`.
