# The simulated operator did not repeat a command after a repair

**Found by** seed 700001959 on 18aa9d8c, the only failure of 3,000 seeds with 94,077 crashes.

**Cause.** A recovery action repaired a torn transaction, and asked to be run again, as `TornTransactionTest` requires. The simulated operator counted that as a failed step.

**Fix.** The operator repeats the command after that message, at most once for each task. The seed then passes every property.

**Cost.** None. The product is unchanged.
