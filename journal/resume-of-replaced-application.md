# `recover` resumed an application that a restore had replaced

**Found by** an independent model tester. Both applications ran, and each new payment had two results.

**Cause.** Only the text of a halt warned of the replacement, and a task that was already halted did not get that text.

**Fix.** `resume` reads the successor that the cut-over has recorded on the control topic, and refuses while that application exists. A note in the halt was rejected, because a worker or `repin` can replace the halt.

**Test.** `RestoreHistoryIT#replacedApplicationResumesOnlyAfterItsSuccessorIsRemoved`.

**Cost.** One more read of the control topic.
