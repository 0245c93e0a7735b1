# A skipped session silenced its key

**Found by** a model tester. After `attest recover skip`, the key gave 0 of 20 later results.

**Cause.** The skip deleted the key's only timer, and its entry still named that timer. A skipped timer of a join or a sliding window likewise left entries for good.

**Fix.** `TimerHandler.onSkip` receives the timer, and the DSL's handlers then update their stores without giving results. Detecting the loss at the key's next record was not enough: its other open sessions would wait for that record. For entries of 0.4.0, a record schedules a past timer again, so the skipped session is tried once more.

**Test.** `SkippedSessionTest`.
