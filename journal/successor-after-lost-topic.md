# A lost topic let a replaced application run again

**Found by** an independent model tester of [the check for successors](resume-of-replaced-application.md). Each command exited with 0, and 300 payments had 400 results.

| Loss | Cause | Fix |
| --- | --- | --- |
| The input | After one `repin`, the applications had different topic IDs | Inputs are compared by name |
| The successor's control topic | It counted as reset | Its import topic, which `reset` deletes first, shows that it exists |
| The replaced application's control topic | The halts were lost with it, and only `resume` checked | `repin` checks too. Without a control topic the changelogs decide: a successor's tasks have taken over at the other application's positions |

**Test.** `RestoreHistoryIT#replacedApplicationStaysHaltedAfterATopicIsLost`, also with both control topics lost.

**Cost.** Such a `repin` reads the last commits of the other payments applications.
