# Queries missed the state of repartitioned keys

Found by an independent model tester.

**Symptom.** In a job with `checkPartitioning`, a repartition stage and CRC-32 producers, 69 of 100 queries found no state. If the second stage called the check too, its tasks halted.

**Cause.** Queries skipped tasks by the hash that was learned from the producers, but a repartition always uses murmur2.

**Fix.** The check ignores the records of a repartition stage, and a task of such a job reports no hash.

**Test.** `CandidateSetTest.repartitionedKeysAreNeitherMisroutedNorHiddenFromQueries`.

**Cost.** Every query of such a job asks all tasks.
