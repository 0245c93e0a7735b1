# Removals after which no task ran

**An ordered stage of the first version.** A model tester dropped one under load, and no task ran after any of three attempts. The last worker emptied ordered stages only if a rollback could remove them, a rule from before `dropTopic`. It now always does. The cost is that the only owner of such a job stops later, by its maximum delay and at most 15 s.

**A maximum delay above 15 s.** The drain timed out. It now also waits for that delay if a registered worker lacks the stage. Waiting always would delay every stop of a single worker, by an hour for a delay of an hour. `OrderChangeTest` has both cases.

## Still open

Both cost time only, and `attest status` names the way on. `JobChangeLimitsTest` shows them. A timeout was [built](../experiments/job-change-limits/README.md) for each, and both turned the stall into a loss. The job ran again, but without the result of the stage's record; and a canary with `dropStore` during an outage of 330 s dropped the store. The other options below were only examined.

**The last worker with the stage is killed.** No remaining worker has the code for the stage's records, so no task can finish them. Switching before that worker leaves would end the promise that a rollback or drop can be undone until then.

**Workers move to new disks under other names, and a store is removed.** The former workers could be in an outage, and the removal is irreversible.

| Option | Why not |
| --- | --- |
| Proceed after a timeout | An outage in the middle of a deployment drops the store |
| Proceed if the absent workers stopped gracefully | So do those of an evacuated zone |
| Let each worker on a new disk replace an absent one | A canary that is added during an outage looks the same, and a later restart on that disk loses the evidence |

The test driver had the same wait after `crashAndRebuild`, which a model tester found. It now removes its former worker (`StoreFormatTest`).
