# The changelog and the control topic are both lost

**Found by** an independent model tester. A worker with an empty disk gave 610 results for 310 payments. One whose disk lacked some tasks, which the runbook told the operator to start, gave 920 for 720.

**Cause.** `FirstStartCheck` looked only at the changelog. A foreign copy halted its own task, and the others started as new.

**Fix.** Offsets in the consumer group, or any copy on the worker's disk, contradict a first start. The worker reads the control topic again, since another one can have started meanwhile, and then publishes a halt of every task before its identity record. `recover repin` also writes an identity record, so it too halts each task whose changelog is empty.

| Option | Outcome |
| --- | --- |
| Refuse the worker, and let `recover` create the topics | A refusal leaves nothing behind: a worker with an empty disk starts once the offsets have expired. `recover` also knows neither the definition nor the partition count |
| **Publish halts, then register** | Chosen. The evidence becomes durable, every release obeys it, and `reseed` and `resume` apply unchanged |

**Tests.** `LostTopicsTest`, and the simulation's damage `RECREATED_CHANGELOG_AND_CONTROL_TOPIC`. The simulation no longer mounts a foreign disk before the first barrier, where it now rightly halts every task.

**Cost.** A first start waits for the group's coordinator. After a reset, a forgotten state directory on the first worker halts all tasks instead of its own.

## The consumer group is lost too

With an empty disk, Kafka then looked as it does after `attest reset`, and all results repeated.

**Fix.** Workers at feature level 3 set a [state flag](../attest-runtime/design/formats.md#evidence-of-lost-commits) in the transaction coordinator ([its encoding](state-flag-timeout.md)), and `reset` clears it before it deletes anything. A set flag contradicts a first start, as the group's offsets do. The `reset` of 0.1.0 and of 0.2.0 cannot leave it set: each exits with 1 on an application at level 3, as a run of both showed. A worker's write cites the flag's producer epoch, so a delayed one cannot undo a reset.

| Rejected evidence | Why |
| --- | --- |
| Results in the output | They remain after a reset, and another application can have written them |
| The sessions' transactional IDs | They remain after a reset by an earlier release. A second ID that supersedes them could expire first |
| The heartbeat topic | Its offsets also grow without a commit, and its records expire. Whoever deletes the other internal topics is likely to delete it too |
| Other workers' disks | Their workers are not running, and only the lost control topic named them |

**Tests.** `LostTopicsTest#workerWithAnEmptyDiskRepeatsNoResultAfterTheGroupIsLostToo`, `LostTopicsIT`, `StateFlagTest`, `LogContract#stateFlagHasTheLastWrittenValue`.

**Cost.** One transactional ID for each application, and two requests per worker and hour. A first start and `reset` wait for that ID's coordinator, and `reset` needs the ACL Write on it. Deleting the topics by hand no longer resets an application.

**The first write.** Tasks did not wait for it, so an application could have results and no flag. Now a task without a commit waits for its worker's first write, and moves to another worker if that write does not succeed (`StateFlagRequestTest`). A task with a commit does not wait: without the flag its earlier results repeat anyway, and each restart would depend on one more coordinator. The first version counted the wait as progress, so that the task never moved.

**Open.** The flag is absent below level 3, where an earlier release's `reset` is the same deletion as the loss, and after `transactional.id.expiration.ms` without a worker, when the coordinator has forgotten every ID in both histories. `LostTopicsTest` shows the repetition without the flag.
