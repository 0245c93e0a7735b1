# One record's timestamp for `restorePair` stopped every worker

**Found by** a model tester. A time in nanoseconds ended the owner and then its successor, despite a dead-letter topic.

**Cause.** Only the store checked the range, when the call's writes were applied. That is outside the handling of failed records.

**Fix.** `PendingMembers.add` checks it during the call, as it does for the size.

**Test.** `RestoredPairTest`.
