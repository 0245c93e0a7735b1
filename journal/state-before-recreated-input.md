# `resume` repeated the results of a recreated input

Found by an independent operations tester. The input was recreated and resumed, and payments got results. Then the changelog and the only disk returned to a state from before the recreation. Every recovery action exited with 0, and 100 of 100 payments got a second result.

**Cause.** A result names an offset but no topic ID. `PositionPlan` counted the results from the state's offset in the former topic on. Those of the new topic had lower offsets, so it found none, and read the new topic from its start.

**Fix.** `RecreatedInput` matches the last results with the records at their offsets in the current topic, by key, ID and timestamp, and the task replays those. The action refuses if the state lacks earlier results too: of the former topic, of one in between, or of records that the current topic no longer has. A commit that names any current topic ID counts as one of this cluster, so the log's state is replayed without a disk too.

**Test.** `RecreatedInputRecoveryTest`.

**Cost.** A move to another topic after lost commits, a reseed or a mirror reads up to a million results. If their offsets start again and the state does not record why, as after an input's lost end or a recreation at feature level 1, it needs `--results-match`. A restart that the output no longer retains, or that is further back, goes unnoticed unless the last result matches the current topic.
