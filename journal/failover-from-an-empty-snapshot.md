# A failover after a drill started from an empty state

A model tester followed the manual's drill with MirrorMaker 2, and then failed over. `restore` exited with 0. 2,000 accepted payments were gone, and a retry was accepted.

**Cause.** The drill's text omitted the new cluster alias, so the mirror continued at its stored offsets in recreated topics. No snapshot with records was then located. The worker's first snapshot, from before any payment, has empty tails, which fit the start of any mirror. The replay matched, because the later payments were other merchants'.

**Fix.** The manual names the alias. A snapshot without a record in any tail does not fit if one of these holds:

- The first mirrored result names an offset more than 16 beyond its position, or follows the position of a later snapshot.
- There is no such result, a later snapshot has read records, and the mirror's first record is absent or later than that snapshot's stream time.

The task then gets its latest state, behind a plan, and waits for `recover move-input`. Printing a loss for the empty snapshot instead would have discarded a state that the store has.

**Cost.** A task whose first payments are in a snapshot, but not yet in the mirror, needs that plan too. So does a mirror that begins with many aborted records, if no later snapshot fits.

**Remainder.** A mirror that skips records breaks its contract. That stays unnoticed where none of this evidence exists, and the replay has none of their merchants.

**Tests.** `MirroredContentTest`: `emptySnapshotDoesNotFitAMirrorThatHasBegunLater` and `emptySnapshotFitsAMirrorThatIsBehindTheNextOne`.
