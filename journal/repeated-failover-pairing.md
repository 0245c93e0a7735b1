# A repeated failover paired results with the wrong records

**Found by** the [generator of an application's life](life-generator.md), in 3 of 6,000 seeds. Both cases need a second region without a snapshot of its own, and a mirrored result whose payment was not mirrored.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After the loss of that region's topics, a payment got a second result. No loss was printed | A mirror has no record after the first one that it lacks, so later pairs of an unknown producer were taken for payments that were sent again. But this cluster had written those results itself | A pair stays if the result names the record's own offset |
| A later import gave a total that was wrong by a small amount | The result without a record took the amount of a later retry of its ID. The difference became an opening balance, which the import replaced | That search compares timestamps, as the pairing does |

**Cost.** A record without a timestamp has another one than its result on a mirror. Its amount now counts as unknown, and so do the later ones of its partition. An import can then ask for `in_total`.

**Tests.** In `MirroredContentTest`: `repeatedFailoverKeepsThisClustersResultsAfterOneWithoutARecord` and `amountOfARetryIsNotTakenForThatOfAnUnmirroredPayment`.
