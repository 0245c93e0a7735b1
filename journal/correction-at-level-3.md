# A restart during an upgrade forgot a correction of timestamps

**Found by** a model tester, on a real broker.

**How it showed.** Under `attest upgrade hold`, a producer changed from seconds to milliseconds, and a worker restarted. All 10 later retries were accepted again.

**Cause.** The [correction](timestamps-in-seconds.md) was a commit field, which level 3 does not permit, so it existed only in memory. The same held for an open [clock dispute](undecidable-cases.md).

**Fix.** Below level 4, both are task attributes. Older releases copy an attribute without updating it, so a pending correction names the times for which it holds, and is ignored once they differ. A stall until the level rises would have been simpler, but would stop a job that the manual says keeps running.

The other behaviours that begin at level 4 are refused below it, stall, save space, or are audits that need records of that level. The restart of a table's first load halts instead.

**Test.** `EpochCorrectionTest.correctionAtFeatureLevel3SurvivesARestart`, `TimeAttributesTest`.

**Cost.** None. A worker of 0.4.0 or older that takes the task at level 3 still expires those IDs.
