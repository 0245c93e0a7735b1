# A global join missed the row of the record's own timestamp

**Found by** a model tester. 0 of 200 joins found their rows, while a table join found all.

**Cause.** Of equal times, every stage ran after the merged sources, and a global table is a stage.

**Fix.** A `materialize` stage has a negative caller index. Sorting it first was rejected: that shifts the sources' indexes, which are in the headers of waiting records, so a task that moved back to an old worker would reorder records of one timestamp.

**Test.** `KStreamTest.globalJoinFindsTheRowOfTheSameTimestamp`.
