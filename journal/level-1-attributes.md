# At feature level 1, a restart changed results

**Found by** an independent model tester. After a restart, 100 of 100 duplicates were accepted, and a takeover gave 900 results instead of 100.

**Cause.** A commit of format version 1 has no attributes, so it dropped a store's own time and the end of a replay.

**Fix.** A call that would create either waits for level 2, as `UPGRADE_PENDING`.

**Rejected.** Storing them as positions of invented topics, which older releases would take for inputs.

**Test.** `Level1AttributesTest`. The original cases now wait at level 1. Copies that expect the wait and then raise the level pass.

**Cost.** Such an input stands still until the upgrade from 0.1.0 is complete.

**Wrong guesses.** Jobs without a timed source were exempt at first, but a restart moved their store's time back to that of the next record, and a duplicate passed. The wait also failed the readiness check, so a rolling upgrade that waits for readiness could not reach level 2 (`WorkerMonitoringTest`).
