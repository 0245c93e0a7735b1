# Another session gap silenced every existing key

A model tester changed the gap from 60 s to 120 s, and dropped the one store that the refusal named. Keys with earlier state gave 0 of 150 results. A running count that became a session count was accepted without any declaration.

**Cause.** Only the name of the timers had the kind and the durations. The entries stayed, and referred to timers that no longer existed. Sliding windows had the same mistake, and a join's name had only the sum of its window and grace period.

**Fix.** The entries' store has a [layout](definition-semantics.md) with the kind and each duration, which is compared before missing stores are. `VersionChangeTest` covers all three kinds.
