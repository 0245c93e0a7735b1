# A version without a buffered stage dropped the buffer

**Found by** an independent tester of [ordered stages](stage-order.md). After a restart with a `PRIORITY` stage, 655 of 20,000 records had results.

**Cause.** The stage's position is past its buffered records, and such a version does not read the buffer. The same holds for a `HELD` stage, a job without a source, and a stage that becomes a plain input.

**Fix.** The task halts before it processes anything if its last commit shows unprocessed records of an input that it does not buffer. Processing them first would bypass the new version's gates and handovers.

**Test.** `StageBufferTest`.

**Cost.** Such a change needs an input lag of 0 under the previous version.
