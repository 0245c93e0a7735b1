# A restore applied the erasure of a withdrawn takeover

A model tester found this on real brokers.

**Symptom.** The second region erased a merchant, and its takeover was withdrawn as the manual says. The first region continued with the merchant's total, and later lost both topics. The restore copied the tombstone, the replay differed, and the only way on was a plan that gave a total of 212 instead of 647.

**Cause.** A changelog can have an erasure before its first snapshot. A restore therefore takes the tombstones of any changelog without snapshots that has replaced the newest one with snapshots. The withdrawal deletes the second region's snapshots, so its changelog looked like that.

**Fix.** The stored context of such a changelog names its cluster. Its tombstones count only if that is the predecessor's cluster, or the one that the predecessor's takeover object names.

**Two remainders, fixed later.** If the same cluster took over again, the withdrawn changelog looked like the new one's predecessor. The takeover object now lists the changelogs that the command has found withdrawn. A changelog of 0.4.0 has no context. Without a takeover object, its tombstones in unknown topics are now left out. A restore of 0.4.0 with a recreated input and no later snapshot leaves the same objects, so the plan prints that.

**Test.** `StateContextTest.erasureOfASuccessorWithoutSnapshotsAppliesUnlessItsTakeoverWasWithdrawn`, `erasureOfAWithdrawnTakeoverWithoutAContextDoesNotApply` and `erasureOfAWithdrawnTakeoverDoesNotApplyAfterAnotherTakeoverOfThatCluster`.
