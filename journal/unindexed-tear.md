# A tear of an older release went unnoticed

**Found by** a review of the [repair of tears](torn-transaction.md). Results were missing or repeated after an upgrade.

**Cause.** 0.1.0 and 0.2.0 write no output index, so an acquisition did not look at their transactions.

**Fix.** In an output partition that only one task writes, all records of the transaction are that task's, and they are near the end. The acquisition finds them by reading backwards, and then compares and repairs as usual. If it finds a tear in a job that also has a shared output, the task halts.

**Test.** `TornTransactionTest#tearOfAnOlderReleaseLosesNoResult`.

**Cost.** A few fetches in an acquisition whose last commit has no index.

**Open.** Nothing attributes the records of a shared partition to tasks, so those are not searched. An older release that acquires the task and commits has already continued after the tear.

Those releases can no longer join, so the changelog lists both cases, and their tests are deleted.
