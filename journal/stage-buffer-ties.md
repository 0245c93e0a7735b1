# A buffered stage reordered one task's records

**Found by** an independent tester of [ordered stages](stage-order.md). Two `UNTIMED` inputs emitted a shared total with equal timestamps, and 61 of 100 keys ended with a stale one.

**Cause.** Records with equal merge times were sorted by the hash of their input's name.

**Fix.** They are sorted by task, and then by arrival.

**Test.** `StageBufferTest`. Its first version passed without the fix, because it tried only one order of the inputs.

**Cost.** 8 bytes per buffered record, and one entry per buffer.

**Open.** Records of independent inputs are still sorted if their timestamps decrease. Raising the merge time across inputs was not tried: it would make a lagging input's records late.
