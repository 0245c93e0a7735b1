# An independent source missed rows with its own timestamp

**Found by** an independent tester. In a job with an ordered stage, about half of an `UNTIMED` or `UNMERGED` source's records missed a row that had been written first, with the same timestamp.

**Cause.** `SourceOrder` had no rule for equal timestamps, so the input whose slice was running went first.

**Fix.** `MERGED` inputs go first, and otherwise the input that was added first. That is a total order which agrees with the order among the merged inputs, so no inputs wait for each other.

**Test.** `StageBacklogTest#independentSourceJoinsTheRowWithItsOwnTimestamp`.
