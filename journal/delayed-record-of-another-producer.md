# Another producer's delayed record in a stage went unnoticed

**Found** as a limit of [the floors of such stages](shared-stage-topic.md). A record that arrived later than the maximum delay ran out of order, without a count, and without the halt of `requireDeterminism`.

**Cause.** Only a source compared its next record with the time that it had passed.

**Fix.** A stage with other producers commits the highest head that it has had, in the entry that a source has for its floor. A record without a header below that time is delayed.

**Rejected.** Comparing with the operator's time, as [first considered](open-operator-bugs.md), would also halt at the backlog of an added topic or of an unordered version. The stage's own head does not pass those, because its first floor applies only after them.

**Tests.** `SourcePartitionsTest#determinismAllowsNoDelayedRecordOfAnotherProducerOfAStage`, which also restarts the halted worker, and `#recordsThatAnotherProducerHasWrittenBeforeTheStartAreNotDelayed`.

**Cost.** One comparison for each record of a stage. 0.4.0 ignores the entry.
