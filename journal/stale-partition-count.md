# A stale broker hid an added partition

**Found by** `StaleMetadataTest`, at its first larger run: six of 40 seeds of event-time jobs with growing inputs gave results out of timestamp order.

**Cause.** A task may advance only after a probe has found no further partition. That probe asked any one broker, and one that had lost its controller before the growth passed it again and again.

| Option | Why not |
| --- | --- |
| Ask the controller or all brokers, as the check of a misrouted key does | Exact, but at least twice a second for each worker, and without the optional ACL at every broker |
| Do that every few seconds | It bounds the time, but a backlog passes any event time meanwhile |
| **Ask two brokers at once** | Chosen. It is exact while one broker is stale |

**Tests.** `StaleBrokerIT.probeFindsAPartitionThatOneBrokerLacks` shows it on the real client. The simulation only mirrors that rule.

**Cost.** Twice as many of these small requests, and the later of two answers.

**Open.** Two stale brokers can both be asked. One is asked twice if no other is reachable.
