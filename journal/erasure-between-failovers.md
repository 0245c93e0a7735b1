# An erasure of the region in between deleted later payments

**Found by** the [generator of an application's life](life-generator.md).

**How it showed.** A second region had no snapshot yet. It erased a merchant, who paid again. The region was then lost, or its topics were. After the next failover the replay differed or a mirrored result "did not follow", and the merchant's later payments were deleted.

**Cause.** A failover orders a tombstone against the mirrored results by their input offsets. That tombstone's offsets are of another topic than the snapshot's, so it was put after all results.

**Fix.** The results also have their records' timestamps. Such a tombstone precedes the first result that takes stream time past its own. At its own stream time the offsets decide, because those results are normally of its cluster.

The first region's own tombstone had the same problem if no mirrored result followed it, because the second region's offsets are lower. Once the offsets in the results have gone back, time orders it too. Before that it does not, since a timestamp that was far ahead then can look plausible now.

**Limit.** If late results of the first cluster directly precede the erasure, and the second has processed no timely payment, their offsets can put it too early. An accepted payment then normally makes the replay differ, which is a printed loss.

**Tests.** In `FailoverErasureTest`: `erasureOfTheRegionInBetweenKeepsLaterPayments` and `erasureAfterTheMirroredResultsKeepsThePaymentsOfTheRegionInBetween`.
