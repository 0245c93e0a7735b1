# A merged source passed the stage records of its own transaction

**Found by** an independent model tester. A stream record joined a later row of the same upstream transaction.

**Cause.** A cycle processed a source up to its high watermark, which includes open transactions. The barrier could precede such a transaction's appends to the other sources.

**Fix.** A record beyond the cycle's time is processed only if it was below the last stable offset before the barrier's creation. Otherwise it waits for the next cycle.

**Test.** `StageSourceDepthTest`.

**Cost.** Such a record waits for one more barrier.
