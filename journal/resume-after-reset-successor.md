# A resume repeated the results of a reset successor

An independent tester of the operator's tools restored a backup, let the new application write 300 results, and reset it. `recover resume` of the replaced application exited with 0, and all 300 results repeated.

**Cause.** The refusal ended with the successor's topics, and the cut-over's halt had no note that makes `resume` read the output.

**Fix.** The fence adds such notes, also to an existing halt, so the task replays those payments without results. `reset` notes in its predecessors' halts that it deletes imports. `ReplacementCheck` refuses what a replay cannot reproduce: those imports, another output, and results that end before the state.

**Cost.** `reset` reads the control topic of each payments application that it can see. A replaced task needs `--results-match` if its output does not show the last result.

**Test.** The `resume` cases of `RestoreSuccessionIT`.

**Open.** The notes are lost with the replaced application's control topic. After the successor's reset, `repin` and `resume` exit with 0, and its results repeat: `RestoreLimitsIT#replacedApplicationWithoutItsControlTopicRepeatsNoResultOfAResetSuccessor`.
