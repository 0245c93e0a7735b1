# A shorter grace period lost the windows that feed others

A model tester lowered the grace period of a combined count from an hour to 10 s, with the documented migration. 64 of 3,000 records were counted.

**Cause.** The migration made the combiner's windows overdue, and each task closed them at its own time. The receiving windows were overdue too, and refused the partial results. A roll-up lost its input in the same way, even within one task.

| Option | Why not |
| --- | --- |
| Refuse the migration | Built first. But the reference promises it, and the way on gives up the open windows |
| The receiver keeps the former grace period | An hour's results would still wait for an hour |
| The receiver waits for the highest time that it has heard of | Each task hears another one, so a third window behind a second stage misses results |
| A time from the clock | Timestamps can lead it by an hour |
| **A common time from the reports** | Chosen |

**Fix.** At the switch each task commits a time after all its calls and promises, reports it, and makes no call until it knows the maximum of all tasks. An overdue window then closes one new grace period after that maximum, or at its former time if that is earlier. Each of these terms grows along a chain of windows, so they close in their usual order. The time travels in the map of promises under a reserved key, because a further component would have made the messages of 0.4.0 unreadable.

Windows can miss results only if both grace periods shrink, so a single shorter one still closes its windows at once. A first version had the DSL search its graph for windows that feed others; counting the migrations is simpler, and covers the processor API too.

The DSL computed lateness itself, and so disagreed with a store that keeps windows open or closed across a migration. It now counts the windows that the store has updated. A model tester had seen the other direction: after a longer grace period, records of closed windows were in no late topic.

`VersionChangeTest` runs four levels of windows through sequences of migrations.

**Cost.** It needs feature level 5, and all tasks must run before any continues. Overdue windows accept records for one more grace period.
