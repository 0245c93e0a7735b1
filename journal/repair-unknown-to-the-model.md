# The model missed a commit that an operator had repaired

**Found by** generated damage: seeds 3010990 and, with snapshots, 7000426 of 0.4.0. A verified state's stream time was beyond the model's. **The oracle was wrong.**

**Cause.** In both, a task's share of a transaction had aborted everywhere, and an output then lost a marker. The audit wrote a commit marker for the same producer, so the share looked torn, and `attest recover` committed its commit record. The model knew a repair only if it had seen the tear. It took this one for an operator's commit, which has no input.

**Fix.** After damage, an operator's transaction whose index names a repaired one commits the record of the worker whose claim the header names. The model processes that input and judges its results. No exclusion changes. With only this change, both seeds pass on 0.4.0.

**Test.** `LogObserverTest`.

**Wrong guess.** That a decoded header names its session. It has only the claim's offset.

**Open.** In 3010990 the product's finding was needless. The restored marker of the producer's previous transaction had the epoch of the aborted one's marker, and none of the aborted one's records preceded it. The plan printed that payment's result as missing, although the task could have processed it again.
