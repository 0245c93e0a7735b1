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

## The successor left no result

Its imports, and its results that are in another output or have expired, left no record after both deletions. That was first taken for undecidable, but the predecessor's changelog survives them.

**Fix.** The fence and `reset` also append the halt to each changelog partition (`HaltCopies`), and `repin` restores it. An operator's commit appends it again, and the resume ends it. `reset` finds its predecessors in its own control topic, so theirs can be lost before it too. Asking for an acceptance after every loss of the control topic would need no record, but would teach operators to accept.

**Test.** `RestoreSuccessionIT#importOfAResetSuccessorIsNoticedAfterALostControlTopic`.

### What no evidence can show

| History | Right action |
| --- | --- |
| An application was replaced, and the successor imported rows and was reset. Then the first one lost its control topic and its changelog, and is recovered from its disks | Refuse |
| It was never replaced, and lost the same topics | Continue |

Every topic that had a record of the successor is deleted, and the disks date from before the cut-over. Its results are still compared, so only its imports and its results in another output are missed. `reset` could leave a topic behind, but its purpose is to delete them all. A cut-over and a reset that both used the command of 0.3.0 have no copy either.

**Model review.** Agreed. A third copy, as in the consumer group, would only add one more topic to the trigger.
