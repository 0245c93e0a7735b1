# A stage moved the keys of a store that no input declared

**Found** as a limit of [the check of moved stores](stage-before-a-store.md), which knew a store's users only from `uses`. With librdkafka's partitioner, a version that added or removed a stage was accepted, and most keys started a second state.

**Cause.** "No declared user" counted as "no user".

**Fix.** If a version adds or removes a stage, a store without a declared user counts as used on both sides of it. The refusal needs the same evidence as before, keys that murmur2 has not placed, and names `uses` as the way on. An unchanged job meets no check, and neither does a job whose producers use murmur2.

**Wrong guess.** The first version also refused the return to a former definition, and so the remedy for a stage that still has records (`StageOrderEdgeCaseTest`). The changes since that definition have passed the check, so it is now exempt.

**Rejected.** Calling the factories at the worker's start finds no lookup that a call makes, and nothing about the agreed version.

**Tests.** `JobChangeLimitsTest`: both directions, and the way on.

**Cost.** Three existing tests had to declare a store. Such a job needs `uses` before it can add or remove any stage, which can take one more deployment.
