# A resume repeated the results of a reset successor

An independent tester of the operator's tools restored a backup, let the new application write 300 results, and reset it. `recover resume` of the replaced application exited with 0, and all 300 results repeated.

**Cause.** The refusal ended with the successor's topics, and the cut-over's halt had no note that makes `resume` read the output.

**Fix.** The fence adds such notes, also to an existing halt, so the task replays those payments without results. `reset` notes in its predecessors' halts that it deletes imports. `ReplacementCheck` refuses what a replay cannot reproduce: those imports, another output, and results that end before the state.

**Cost.** `reset` reads the control topic of each payments application that it can see. A replaced task needs `--results-match` if its output does not show the last result.

**Test.** The `resume` cases of `RestoreSuccessionIT`.

## The notes were lost with the control topic

`repin` and `resume` then exited with 0, and the successor's results repeated.

**Fix.** Such a `repin` reads the last result of each output partition (`LaterResults`). If one belongs to a record that its task has not read, it halts the tasks, so that `resume` replays that input or refuses.

**Tests.** `RestoreLimitsIT#replacedApplicationWithoutItsControlTopicRepeatsNoResultOfAResetSuccessor` and `RestoreSuccessionIT#resumeWithAKeyHashOutputIsRefusedAfterALostControlTopic`.

**Open.** The successor's imports, and its results that are in another output or have expired, leave no record after both deletions. The topics then equal those of an application that was never replaced, so no check can refuse only this case: `RestoreSuccessionIT#importOfAResetSuccessorIsNoticedAfterALostControlTopic`. `repin` also misses results that a third application's follow in every partition, and finds no output in commits of feature level 1.
