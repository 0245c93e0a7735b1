# `resume` repeated the results of a recreated input

Found by an independent operations tester. The input was recreated and resumed, and payments got results. Then the changelog and the only disk returned to a state from before the recreation. Every recovery action exited with 0, and 100 of 100 payments got a second result.

**Cause.** A result names an offset but no topic ID. `PositionPlan` counted the results from the state's offset in the former topic on. Those of the new topic had lower offsets, so it found none, and read the new topic from its start.

**Fix.** `RecreatedInput` matches the last results with the records at their offsets in the current topic, by key, ID and timestamp, and the task replays those. The action refuses if the state lacks earlier results too: of the former topic, of one in between, or of records that the current topic no longer has. A commit that names any current topic ID counts as one of this cluster, so the log's state is replayed without a disk too.

**Test.** `RecreatedInputRecoveryTest`.

**Cost.** A move to another topic after lost commits, a reseed or a mirror reads all retained results since the state's topic began, so its time grows with the output's retention; that was not measured on a broker. If their offsets start again and the state does not record why, as after an input's lost end or a recreation at feature level 1, it needs `--results-match`.

## The restart was expired or over a million results back

The search ended without a finding, and `resume` continued with a state that lacked the intermediate topic's payments.

**Fix.** The search has no bound, and holds one page at a time. If it ends at deleted records, the action refuses without `--results-match` or `--repeat-results`, also if the state is complete.

## The restart was expired on a mirror

Nearly every mirrored output has deleted records, so a general refusal would make `--results-match` part of each failover. A mirror was refused only if every retained payment was later than the state's stream time. An output that was recreated, or mirrored after the deletion, showed no deletion at all.

**Fix.** A later topic's results continue the state's payment counts. The action takes the last accepted result below the state's offset, and refuses if the state has a lower count for its merchant and currency. Unlike an ID, a count does not expire.

**Test.** `mirrorIsRefusedIfTheRecreatedInputHasEarlierTimestamps`.

**Cost.** Such a move reads the task's changelog once more. An import can [lower the count](count-lowered-by-import.md).
