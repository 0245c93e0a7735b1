# An export missed the last commit

Found by an independent model tester. With markers delayed by 8 s, a backup of stopped workers had 600 of 715 payments.

**Cause.** Kafka confirms a commit before its marker reaches the changelog, and the export stopped at the last stable
offset.

**Fix.** `findConfirmedCommit` takes the high watermark from a confirmed leader, and reads until it is stable. `verify`
still predicts from the last stable commit, where the difference is REUSE or REPLAY. Asking the coordinator whether an
open transaction can be ignored was rejected, because its answer can be unreplicated.

**Test.** `ExportSourceIT.waitsForACommitAboveTheLastStableOffset`.

**Cost.** After a kill without a successor, an export waits for the transaction timeout of 60 s.
