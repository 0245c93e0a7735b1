# Guessed depths after an upgrade or a new version

**Found by** an independent tester, in five cases:

1. A version inserted a stage in front of another. A record of an unrelated stage moved the latter's timers back, and a paid order got a reminder.
2. A version added an unused stage. A `MERGED` source then overtook the timers and records of the stage that shared its store.
3. After an upgrade from 0.2.0, a `declareTable` input at depth 0 passed its own timers.
4. After that upgrade, a source passed its own recurring timer once a stage's time had fired it.
5. A record of 0.2.0 in a second stage's topic got depth 1, and its timer fired early.

**Cause.** Until a record confirms a depth, it was guessed from the input modes and the number of stages ([upgrade](level-2-timer-depth.md), [new version](stage-depth-change.md)). Those do not determine it. One guess also covered all stores, or all stages of a depth, and a handler's own write made it permanent.

**Fix.** A task with an unconfirmed depth first calls all factories. Their lookups show who writes to each stage and who uses each store (`LookupGraph`), which gives each depth separately (`DepthInference`). A later call whose lookup changes a depth is discarded and repeated. A stage's stores are committed for the next version. A handler's write confirms no depth. A handler whose store no input has looked up, and that feeds no stage, waits at the highest depth.

**Rejected.** Trial calls of pending timers and records would show more lookups, but they would be dry runs, which a job must allow. The highest depth for every handler would make its records late in the stage that it feeds.

**Tests.** `StageTopologyChangeTest` compares each upgrade, change and rollback of small topologies to the run without it.

**Cost.** While a depth is unconfirmed, each factory runs once more after a start, and a call can repeat. The `stage-depths` attribute has the stores' names.

**Open.** Code that looks stores and stages up per call, instead of in its factory, shows nothing before that call, so the guesses still apply to it.
