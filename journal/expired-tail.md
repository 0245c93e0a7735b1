# An expired tail hid lost payments

Found by a model tester. A task was idle until its last records expired, and the store's replica then stopped. Later payments were mirrored and expired too. The failover was exact, and the total was 510 instead of 1,000.

**Cause.** Without a record of the tail, the mirror's log start was taken for the snapshot's position.

**Fix.** That holds only while the snapshot is younger than the topic's `retention.ms`. Otherwise the plan prints a loss. Offsets cannot decide it, because each cluster has transaction markers of its own.

**Test.** `MirroredContentTest.snapshotWithAnExpiredTailIsExactOnlyWithinTheRetention`.

**Remainder.** Records that leave the mirror earlier, by `retention.bytes`, a deletion or a timestamp far in the past, show only if a later result of their merchant is mirrored.
