# A canary ended the rollback

**Found by** a model tester. All workers of 0.3.0 were stopped, and one started the new release with `--start-from end`. The level rose within 25 s, and after the rollback no payment got a result.

**Cause.** A worker that needs a higher level raises it as in an upgrade from 0.2.0, which ignores stopped workers.

**Fix.** It registers, and waits until each stopped worker of level 3 is upgraded or removed, or has a successor with an empty disk. A refusal would have broken the documented upgrade that stops all workers. The first version waited for each former directory, which `StageUpgradeTest` refuted: a worker with an empty disk never started.

**The same mistake elsewhere.** The coordinator removed any member after an hour of absence, so a lone canary then raised the level. The tester suspected that, and a simulation confirmed it. Members of an older release no longer expire while they keep the level.

**Test.** `FeatureLevelTest.canaryThatNeedsLevel4WaitsForAStoppedOlderWorker` and `stoppedOlderWorkerKeepsTheLevelForOverAnHour`.

**Cost.** An upgrade onto new disks and new names needs `attest upgrade remove --absent`.
