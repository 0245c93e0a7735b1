# A hang in a callback stopped every task

**Found by** an independent model tester. A processor hung in a window's updater, and none of three healthy tasks gave a result on either worker.

**Cause.** `CallRevocation` accepted only a few callers of user code, and only calls that belong to a record.

**Fix.** It accepts updaters, scan consumers, all Serdes, factories, `reject`, `hasPriority` and `createBarrier`, each followed by a check. The last four share one ID per task, so a hold keeps them from blocking the next owner.

**Tests.** `CallAbandonmentTest`, `FailedRecordIT.factoryThatHangsIsHeldUntilItReturns`.

**Open.** Queries and dry runs run outside a task's execution, and are not abandoned (`HangingReadIT`).

A [later fix](hanging-read.md) concerns what this one left open.
