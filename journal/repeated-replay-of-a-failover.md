# Repeating a failover's replay lost its order

**Found by** `RegionFailoverTest#replayThatLacksAnImportHaltsUntilItsStateIsAccepted`, after an unrelated change of the schedule made its payments straddle a second. A valid reuse of an ID counted as a duplicate.

**Cause.** A failover knows that the IDs which it imports from mirrored results follow the replay. `attest recover resume` repeats a replay that has differed, and planned that order again as if it were lost. It therefore demanded `--late-expiry`, and gave the replayed IDs the imports' time. The test passed that option and still expected exact results, which held only within one second.

**Fix.** A repeated replay keeps its order, unless its start has moved or further imports have arrived.

**Test.** The same one, which now resumes without accepting a late expiry.

**Cost.** None. After a further import, `resume` still needs the option.
