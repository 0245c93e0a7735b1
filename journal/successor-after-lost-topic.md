# A lost topic let a replaced application run again

**Found by** an independent model tester of [the check for successors](resume-of-replaced-application.md). Each command exited with 0, and 300 payments had 400 results.

| Loss | Cause | Fix |
| --- | --- | --- |
| The input | After one `repin`, the applications had different topic IDs | A recorded successor's input is compared by name |
| The successor's control topic | It counted as reset | Its import topic, which `reset` deletes first, shows that it exists |
| The replaced application's control topic | The halts were lost with it, and only `resume` checked | `repin` checks too. The cut-over lists its predecessors in the new application's control topic. Without that record the changelogs decide: a successor's tasks have taken over at the other application's positions |

**First attempt.** It compared every input by name, and relied on the changelogs alone. A second tester showed that a retired application and a restore into another output then counted as successors, and that an application which had run after its backup had none.

**Second attempt.** That last case remained if the new application had no record either, and had not replayed the results since the backup. Commits name their outputs, so an application now also counts as a successor if it has the same output and input topic ID, and has taken over at a higher offset than the other one. That needs no new state.

**Tests.** `RestoreHistoryIT`: `replacedApplicationStaysHaltedAfterATopicIsLost` and the three tests after it.

**Cost.** Such a `repin` reads the last commits of the other payments applications.
