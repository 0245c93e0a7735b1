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

**Limit.** With the group gone too and an empty disk, Kafka looks as it does after `attest reset`, whose outputs also hold earlier results. A new reset could leave a mark, but those of 0.1.0 and 0.2.0 have left none, so a halt would meet healthy applications. `LostTopicsTest` shows the repetition.

Transactional IDs, producer state and output records do not separate the two histories: a reset of stopped workers only deletes the group and the internal topics, which is the loss itself. An application that ran at feature level 3 could leave a mark outside them, for `reset` to supersede. That was not tried; an older release's `reset` would leave the mark.
