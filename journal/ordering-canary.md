# A canary that ordered the stages gave no results

A model tester restarted one of two workers with `setMaxDelay`. Its tasks gave no result, and the stall blamed a task that was running.

**Cause.** A task that orders a stage waits for the promises of all tasks, and the others made none. The definition did not say whether stages are ordered, so the canary got tasks at once.

**Fix.** The [definition](definition-semantics.md) says so, and the change applies like an added store, once most workers have it. `OrderChangeTest` checks the results after each step of such a deployment. Below feature level 5 the stall remains.
