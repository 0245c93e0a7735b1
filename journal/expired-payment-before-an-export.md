# A move took an expired payment for a transaction marker

It was a documented limit. If retention had deleted exactly one offset after a backup's position, `cutover` assumed a marker. An unread payment there got no result.

**Cause.** A task need not pass the marker after its last payment, so the check allowed for one. Two later fixes had narrowed that with the old changelog and a column of the export. Neither helps if the record expires before the export.

**Fix.** The allowance, its two exceptions and the column are gone. A marker almost always arrives in the fetch of its transaction, and the task commits the position after it. If a task did stop between the two, and stayed down for the input's retention, the plan prints a loss that is none.

**Test.** `RestoreSimulationTest.moveIsRefusedIfOneUnreadPaymentHasExpiredBeforeTheExport`.
