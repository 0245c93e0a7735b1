# Payments without a timestamp got two results in a failover

Found by a model tester. 408 payments had 416 results, and the plan was exact.

**Cause.** MirrorMaker 2 gives such a record and its result two different times, so they were not paired. The result was imported, and the record was processed again.

**Fix.** The next record of a producer that is known to be the mirror pairs with the next result by merchant and ID alone. Other producers' records still need the timestamp, which tells a retry from its original.

**Test.** `MirroredContentTest.recordsWithoutATimestampKeepTheirMirroredResults`.
