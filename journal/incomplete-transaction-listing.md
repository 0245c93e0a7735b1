# A fence could omit the IDs of an offline coordinator

**Found by** an independent model tester, who read the code for other cases of [one mistake](unattributed-results.md). It was reproduced on the virtual cluster only.

**Cause.** `cutover`, a takeover, `reset` and `recover` fence the transactional IDs that Kafka lists. That list omits a partition of `__transaction_state` without a leader, and reports no error, so a paused producer could commit later.

**Fix.** One function lists the IDs for all of them. It waits until every partition has the same leader before and after the listing.

**Test.** `ProtocolFaultIT#listOfTransactionalIdsWaitsForAnOfflineCoordinator`.

**Cost.** Those commands wait for an offline coordinator, and fail after three minutes. The check needs the documented ACL Describe on that topic.
