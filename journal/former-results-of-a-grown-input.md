# A restore after a failover of a grown input was refused

**Found by** `RegionFailoverTest#grownInputIsRestoredInPlaceAfterAFailoverWithoutALoss`, after an unrelated change of the schedule. **The product was wrong,** also before that change: 3 of 60 scheduler seeds showed it on either build. The plan reported the last result as another application's. With two further seeds, a task never became live after the restore.

**Cause.** A failover records the last result that names an offset of the other cluster, once for each task. A later recovery compares each input partition with its own last result. If a partition had got no new record since the failover, that result was either not recognised, or was given the end offset of the task's first partition. The test passed only while its 15 random payments reached all four partitions.

**Fix.** A failover of a task with several input partitions also records each partition's last result and position, in the attribute `former-results:<input>`. All five seeds then pass.

| Option | Outcome |
| --- | --- |
| Ignore a partition's results before the task's last former one | Not built. Nothing would state where that partition's own results begin, so its mirrored records would appear to lack results |

**Test.** `RegionFailoverTest#grownInputIsRestoredInPlaceBeforeItsFirstResultAfterAFailover`. Without the fix, its plan reports results as missing that exist. The first test is unchanged.

**Cost.** One attribute for each such partition. The failover reads the output backwards to each partition's last result. A failover by an earlier release has not recorded them, so the problem stays there until every partition has a new result.

**Not changed.** With 4 of the 60 seeds, the first test's failover asks for acceptance, because nothing proves that each producer ID is the mirror's. That is the [intended doubt](producer-ids-on-a-mirror.md), so another change of the schedule can fail that test there.

**An added partition without a result.** A model tester met a false loss of the same kind after `--start-from`: the restore counted that partition's records from offset 0. The failover now records that its earlier records need no result (`MirroredContentTest.addedPartitionWithoutAResultIsRestoredInPlaceAfterAFailover`). A task that has no result at all still needs an acceptance there, because its empty output could have been recreated.
