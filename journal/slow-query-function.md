# A query function of over a second never succeeded

A model tester ran a function of 1.2 s, of the 5 that the manual permits. Each query failed after 5 s, having called the function five times, and the error blamed the changelog.

**Cause.** The owner ended each attempt after 1 s, and the router then started again from nothing. That short timeout stood in for another question: is this worker still the owner?

**Fix.** An attempt lasts as long as its query. The router abandons it when the control topic names another owner, so a query that waits for a paused worker now continues at the failover instead of at the next multiple of 1.5 s. A timeout says whether the function or the changelog was pending.

**Cost.** A request that is lost without a closed connection, while its owner keeps the task, is no longer repeated within the query. Its caller gets an error after 5 s.

**Tests.** `SlowQueryIT` fails with the short attempts. `QueryFailoverTest` fails with long attempts that are never abandoned.
