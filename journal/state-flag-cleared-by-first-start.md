# A concurrent first start left the state flag cleared

**Found by** a model reviewer of [the flag](lost-internal-topics.md), in the code. It was not seen on a real broker.

**Cause.** A worker creates the flag's ID as cleared, and then sets it. If it ended in between, after another worker's write, the flag read as a `reset` until the hourly renewal. A loss of all topics in that hour would have repeated results.

**Fix.** After its first write, a worker reads the flag after 2, 8, 32 s and so on, and sets it if it is cleared. Creating the ID as set was the alternative, but that request cites no epoch, so a delayed one could undo a reset.

**Test.** `StateFlagRequestTest.flagIsSetAgainAfterAConcurrentFirstStartHasClearedIt`.

**Cost.** Six reads for each start of a worker. The flag can still be cleared for a few seconds.
