# A setting's start time halted tasks for good

**Found by** a model tester, on a real broker.

**How it showed.** `--input-format connect@T` was deployed before T. One earlier payment was 10 minutes ahead, so its task had passed T, and halted. The other tasks then passed T with the format. The halt's remedy, a rollback, halted those, and no list of formats ran all tasks.

**Cause.** The workers agree by their clocks, but each task checked only its own stream time, and the others went on.

| Option | Why not |
| --- | --- |
| A task that has passed T takes a later start of its own | A result would no longer follow from the input and the option, so a replay from an earlier snapshot would differ. A library's processors compare with their own constant |
| The coordinator reads all stream times before it agrees | One record between that read and the handover has the same effect |
| Demand a start that is over an hour ahead | Nearly safe, and now the manual's advice, but it refuses deployments that work |
| **No task passes T until all have accepted the change** | Chosen |

**Fix.** A task whose state permits its settings publishes them on the control topic. Its stream time stays below each start on which any task's record differs, its own included. That covers a removal and a rollback too, and needs no state in the commits. An application without settings writes nothing.

**Test.** `SettingsDeploymentTest.noTaskPassesAStartWhoseChangeAnotherTaskRefuses`.

**Cost.** If one task refuses the change or cannot run, all wait at T with `UPGRADE_PENDING`. It needs feature level 5, because older workers publish nothing. An application that 0.4.0 has already split in this way still needs an export and a new application ID.
