# Swapping the sides of a join gave wrong pairs

**Found by** a model tester. `orders.join("paid", payments)` became the equivalent `payments.join("paid", orders)`. The worker was accepted, 200 of 400 results were lost, and 200 pairs of two orders appeared.

**Cause.** Both sides had the same Serdes and durations, and the definition did not say whose records each store holds.

**Fix.** A side's description has its source topics. Two stores that exchange them are refused. A side may still gain or replace a topic, which comparing the lists for equality would have refused.

**Test.** `RewiredStepsTest#swappedSidesOfAJoinAreRefused`.

**Limit.** Two branches of one topic differ only in their code, which the definition does not compare.
