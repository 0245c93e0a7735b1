# A recovery command released its claim with an open transaction

Found by the simulation. A `reseed` ended with an `Error` while it read the disk inside its transaction. The repeated command timed out, waiting for that transaction.

**Cause.** `OperatorSession` ended its session only for a `RuntimeException`. After an `Error`, such as `OutOfMemoryError`, it released the claim without a fence, so the next command found nothing to fence.

**Fix.** An `Error` ends the session too, and the release then fences it.

**Test.** `RunbookTest`, with seed 29000002 and `RECREATED_CHANGELOG_AND_INPUT`.

**Cost.** None.
