# The snapshot after an import came late, or not at all

Found by a model tester. The manual promises one after 5 s. After a restart it took 144 s, and beside a killed import none came.

**Cause.** A new owner knew the saved import position only after its first check, 150 s later. And the barriers of an open import moved the position with each fetch, so it was never idle.

**Fix.** The first check follows a takeover after 5 s. A worker remembers the offsets of its last consecutive barriers, and the position counts up to their start. The same comparison with the latest snapshot's commit starts a snapshot when a lookback or a cut-over has ended, or the definitions have changed.

**Test.** `SnapshotTriggerTest`.

**Cost.** One earlier listing for each acquired task, and one more snapshot if the task has an open import.
