# A query's input offsets included buffered stage records

**Found by** an independent model tester: 5 of 175 answers had a stage offset above a record whose write they lacked.

**Cause.** `CommittedState.getInputOffsets` returned positions. That of an ordered stage only says which records are buffered.

**Fix.** It returns the offset below which all records are processed.

**Test.** `StageBufferTest`.

**Cost.** The offset of such a stage is a lower bound, which rises at the end of each cycle.
