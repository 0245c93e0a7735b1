# Absent workers stopped all tasks without a time limit

**Found by** an independent model tester.

**Symptom.** Two workers were redeployed onto empty disks, once unchanged and then with another `--partitioner`. No task ran until `attest upgrade remove --absent`. `attest status` called the workers "leaving", and gave the cause `NO_LIVE_OWNER`.

**Cause.** Each former state directory has a member record. `UpgradeCoordinator` replaced absent members only if they did not outnumber the present ones, and their records did not expire while the change was pending. A heartbeat has one state for a worker that stops and for one that awaits the agreement.

**Fix.** If no present worker can run tasks, any number of absent members is replaced after 5 minutes. A single worker can be a canary, so it waits for an hour. As [before](absent-workers.md), this removes no store and pins no window. Meanwhile the coordinator logs the cause and the command that ends the wait. `attest status` and its metrics show `UPGRADE_PENDING`.

**Tests.** `DeploymentTest`: `absentMajorityDelaysAPartitionerChangeForFiveMinutes`, `singleWorkerReplacesAnAbsentMajorityAfterAnHour`, `timeoutOfAnAbsentMajorityRemovesNoStore`. `StatusFormatTest#showsAPendingDefinitionAsTheCauseOfAMissingOwner`.

**Cost.** If all other workers are down for that long, the canaries' change takes effect. A new coordinator starts the timeout again.

**Worker metrics.** A worker's `attest_tasks_stalled` counted only its copies, so it omitted an unplaced task. The coordinator now counts all tasks as `UPGRADE_PENDING` while every live worker awaits the agreement (`PendingDefinitionTest`). `/ready` stays 200 by design: a rolling deployment that waits for it would never reach a majority.
