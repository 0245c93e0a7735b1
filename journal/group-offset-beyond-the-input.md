# A cut-over waited for offsets that its input lacked

**Found by** the damage campaign (`--dense`, seed 31001598): after the loss of every topic, a repeated `cutover` printed nothing and never ended. No release had this.

**Cause.** The [check of the application's own consumer group](deleted-evidence-of-a-first-start.md) read the input up to the group's offset. That offset is above the input's end if the input has lost records, or if its mirror lags, and the read waited for them.

**Fix.** Such an offset counts as processed input without a read, so the plan prints repeated results. Reading only up to the end was not chosen: a mirror can still deliver the other payments, whose results would then repeat unprinted.

**Test.** `MigrationSimulationTest#positionsBeforeTheOffsetsOfTheOwnGroupNeedAnAcceptance`, with 5 missing offsets.

**Cost.** One lookup of offsets. If the input has lost those payments for good, the acceptance can be needless.
