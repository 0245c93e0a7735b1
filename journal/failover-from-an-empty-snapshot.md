# A failover after a drill started from an empty state

A model tester followed the manual's drill with MirrorMaker 2, and then failed over. `restore` exited with 0. 2,000 accepted payments were gone, and a retry was accepted.

**Cause.** The drill's text omitted the new cluster alias, so the mirror continued at its stored offsets in recreated topics. No snapshot with records was then located. The worker's first snapshot, from before any payment, has empty tails, which fit the start of any mirror. The replay matched, because the later payments were other merchants'.

**Fix.** The manual names the alias. A snapshot without a record in any tail does not fit if a later snapshot has read records of an input, and one of these holds:

- The first mirrored result follows the position of a later snapshot.
- It names an offset more than 16 beyond the empty snapshot's position. Or there is no such result, and the mirror's first record is absent or later than the later snapshot's stream time. A mirror that begins with the first records of a later tail that covers the whole partition refutes both.

The task then gets its latest state, behind a plan, and waits for `recover move-input`. Printing a loss for the empty snapshot instead would have discarded a state that the store has. Without such a later snapshot, the empty one fits, and the plan prints a gap of more than 16 offsets as a possible loss.

**A regression of the first fix.** It rejected the empty snapshot for any such gap. A model tester aborted a partition's first transaction of 50 records, and failed over with a complete mirror. That had been exact. Now `move-input` repeated all 200 results, and no exact way on existed. Hence the printed gap, whose acceptance is exact, and the comparison with a later tail.

Rejected: trusting a first result with `payment_count` 1. The original case has that too, because its later payments were other merchants'.

**Cost.** A mirror has neither aborted records nor the source's offsets, so it cannot show whether a gap was aborted or skipped. That failover needs an acceptance. A mirror without any record of a partition can be behind, or have skipped them all. If a later snapshot has read some, the task needs `move-input`. So it does after a gap, if the mirror is behind every later snapshot and their tails omit the first record.

**Remainder.** A mirror that skips records breaks its contract. That stays unnoticed where none of this evidence exists, and the replay has none of their merchants.

**Tests.** `MirroredContentTest`: `emptySnapshotDoesNotFitAMirrorThatHasBegunLater`, `emptySnapshotFitsAMirrorThatIsBehindTheNextOne`, `failoverAfterAnAbortedFirstTransactionIsExactOnceAccepted` and `laterSnapshotProvesThatTheMirrorHasSkippedOnlyAbortedRecords`. The two that end in `NeedsNoAcceptance` and begin with `failover` are expected to fail.
