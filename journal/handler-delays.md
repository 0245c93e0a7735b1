# Handler delays: closing windows later without migrating them

**Problem.** The DSL adds the delay of earlier steps to a window's grace period, and that sum is in the store's name and in each stored time. Two delays were too small ([inner joins](inner-join-results-late.md) and [topics of the job](roll-up-through-topic.md)). Correcting the sum would rename the stores of running jobs.

| Option | Result |
| --- | --- |
| Declare `migrateWindows` automatically | Covers only tumbling and hopping windows. The time of a sliding window's timer identifies its window, so old and new timers cannot be told apart. A migration also leaves the last old worker with all tasks |
| New stores beside the old ones | Every new job would declare the old ones for good, and a closed window would open again |
| Keep the stored times, and fire later as soon as a task runs the new release | The first design. A combiner on a new worker then fires after its receiver on an old one has closed, so a rolling upgrade would lose results that 0.4.0 had right |
| The same, from one time that all tasks agree on at level 5 | Chosen |

**Design.** `Shape.delayMs` keeps the calculation of 0.4.0, and `extraDelayMs` is the remainder, computed when the graph is complete. `delayHandler` passes it to the runtime, which adds it to the due time of each entry after the start. At level 5 each task stops its calls, commits its stream time, and adopts the highest of all tasks as the start. No task has fired anything beyond it, so sender and receiver treat each window alike, and none opens again. It is the common time that a shorter grace period uses.

**Cost.** One pause of a few commit intervals in the life of such a job, and one attribute for each delayed store. Below level 5 the job behaves like 0.4.0. A later version that changes a delay switches each task at its own time, so results in transit can be late once.

**Test.** `HandlerDelayUpgradeTest`. On a real broker, a join with a combined count behind it was upgraded from 0.4.0 under load, one of two workers at a time, and then got records 10 s out of order. It counted 5,752 of 5,752, and gave no window twice.
