# A stored target and one state per member

**Problem.** Each finding in [churn](churn.md) and [grouping](grouping.md) had added a timer or a special case: a memory of former owners, six planning scopes that widened after an outage, a delay when three workers leave. The planner edited the actual placement, so an outage changed its input, and those rules only tried to undo that. Some seeds still failed, and elections and start-up waits were multiples of the failure timeout, which is about to shrink.

## Design

| Mechanism | Replaces |
| --- | --- |
| A target in each placement record, which a failure does not change | Former owners, the staged delays after an outage, the delay of a common stop, and moves that only one coordinator knew |
| A gone worker stays in the target until its replacements have caught up | Moving standbys back to retained copies |
| An empty worker inherits a failed one's target | The flag for a replaced worker |
| A failure score | Four counters with their own retention times |

The target costs no bytes while it equals the actual placement. A failover runs only the reconciler.

Other options, not built: one record for the whole target (2,048 tasks are 130 kB, which every worker would read at each change), and weights in the target (a record per task whenever traffic drifts).

**The code did not shrink.** Without imports and blank lines it went from 3,414 to about 3,650 lines, which include the broker probe, version 2 heartbeats and replica sets. Numeric constants went from 74 to 33, beside 27 values in four settings records. The search heuristics for load, brokers and standbys are most of the planner, and the tests hold them to the same results.

## Result

Model workers on the simulated log, with unchanged assertions.

| `OutageTest`, failing seeds | Before | After |
| --- | --- | --- |
| All 6 workers down for 10 s | 1 of 150 | 0 of 150 |
| Stop of all workers | 1 of 40 | 0 of 79 |
| The slow worker's share of standbys | 6 of 40 | 0 of 58 |
| Repeated cut-offs | not swept | 0 of 81 |

With 1,000 workers and 2,048 tasks the coordinator used 0.10 to 0.11 cores, without the Kafka client, and its longest step took 105 to 152 ms of CPU time (two runs). After 900 workers had joined 100, all standbys were ready in 7.9 and 12.4 s.

## What failed

- **A deadband of 20% on each weight** had been the only hysteresis. Many tasks weighed about 0.79, so one coordinator counted them as 1 and the next did not, and each change of coordinator moved tasks. The deadband is now 5%.
- **Swaps of roles below the threshold for transfers** looked free, but copies followed them, probably because regrouping undid the further broker. Now no large task moves for load until some move gains 15%, and then all that gain 10% do.
- **Regrouping with large copies only while balancing** left every worker on two brokers after the leaders had moved, and made a scale-out by a tenth move 86 of 256 tasks. Regrouping whenever a swap fitted let noise in the weights start copies. It now builds large copies for a worker with a third broker, or a quarter of its tasks on the second.
- **Spreading standbys one by one** over workers of other brokers gave 2.28 brokers per worker after a tenth had failed, against a limit of 2.2. In pairs it is 2.17; the old planner had 1.94 on that seed.
- **An exit can be read before the worker's last tombstones,** which are on another topic. That is the likely cause of one needless fence in a rolling restart; it vanished once an exited worker's claims were left alone for one heartbeat interval.

Still open: one of 24 runs of `GroupingTest` over 12 seeds ends with a worker on four brokers after all leaders have moved.

## A second review

Removed, because successors or preferred leaders subsume them: the adoption of a standby's claim, the backups' warm-up of the planner, the wait for stable leaders and one scope of the planner. The allowances for an outage, a start and an overload share one field.

The code still grew. Both packages have 4,483 lines, against 4,289 before the review. The 3,650 above had been counted before the watchers, which now have 515. Status output has 332, and the planner 784. Another 183, for notifications and the reader that they share with heartbeats, are in `control`.

Half the code would need fewer promises. Each of the large mechanisms has scenarios that need it: the broker probe, regrouping after a reassignment, even standbys, and weights by load.

An import into 40 workers left up to 63 copies on one, instead of 26. The likely cause: each task's measurement had covered another part of the burst, and the weights then drifted for minutes. Measurements are now discarded while most tasks have a backlog and no new input. That was tested in isolation only, and does not cover a burst beside live traffic.

Found and left: a placement that is in flight when its owner is reported dead replaces the successor's, until the coordinator's next pass.

## An owner that cannot reach one broker

A stall alone does not show whether a move would help. Moving on a timeout flaps during every broker failure, and a timeout that outlasts a leader election is too long.

So the owner asks each broker for an offset. If one is silent for 600 ms, the leader heartbeat names the stalled tasks, and their standbys ask too. The task moves only to a worker that gets answers and has had no failure from that broker for a progress timeout, so workers that reconnect one by one after a restart take nothing from each other. The owner keeps probing, and gets no task back until it is answered.

On real processes, the first version moved the task after 1.4 s when the changelog's leader was cut, and after 2.8 s for the input's: a fetch counted as stalled only after 2 s. That is now 1.25 s, just above a long poll; one further run at a load average above 100 took 2.7 s.

**Wrong guess: that the standby has always seen a broker fail.** In one of two real runs, killing a broker moved the task. Its logs were lost, but the other run showed that a dead follower also holds up appends to the control topic. The standby then begins to probe only after the election, and gets its answer from the new leader. A model of that sequence failed 5 of 5 seeds. Now a standby first describes the topics again, and nobody is asked to probe for 3 s after the coordinator's own appends were held up.

A broker that leads none of the application's partitions is not probed. If it is the owner's transaction coordinator, the progress timeout applies.

## A stop during a rebuild

A stopping worker gave up after 30 s, even while the only other copy was half built. After 10 s it now reads heartbeats itself, and the 30 s restart whenever a worker that restores one of its tasks advances. That needs no new field, so it also works under a coordinator of the previous release.

## The idle check with many tasks

Two simulation seeds with 70 to 140 tasks exceeded 300 steps per idle second. The thread was the store's job thread: about 200 manifest jobs and 100 other store jobs, 5 s after the last commit. That is finite work, so the check was wrong. It now repeats a busy period in which the size of the files changed, and fails if no quiet period comes. With only that change, both seeds pass on the old code.
