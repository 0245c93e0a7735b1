# New copies after an outage

**Problem.** On six one-core machines with 78 tasks of 200 MB, a power loss of all workers was followed by 50 s of moves to workers without a copy: about 10 rebuilds per worker, and a p99 of 400 to 1,000 ms. Standby counts ranged from 6 to 15.

## Causes

- A task reports an input lag of 0 until its first fetch returns. Its whole backlog then counted as arrivals, in the first samples of a new coordinator, which have full weight.
- Balancing, regrouping and standby relocation all resumed 6 s after the restart, and each move changed what the others preferred.
- A worker that returned after 20 s found its standbys being rebuilt elsewhere, and those rebuilds continued.
- Standbys went to whichever worker had restore budget, so a slow worker got few, and relocation then copied them again.

## Result

`OutageTest`: 13 tasks per worker, 6 brokers, rebuilds of 4 s (12 s on one worker), one worker returning 4 s late. New copies until 90 s after the return:

| Outage | Before, seed 1 | After, seed 1 | After, seeds 2 to 7 |
| --- | --- | --- | --- |
| 1 of 6 for 10 s | 0 | 0 | 0 |
| All 6 for 10 s | 14 | 0 | 0, 3, 3, 3, 1, 0 |
| 2 of 20 for 10 s | 0 | 0 | 2, 0, 0, 2, 0, 11 |
| 1 of 6 for 22 s | 16 | 0 | 0, 3, 0, 0, 0, 0 |

In the traced runs, the remaining optional copies were standby relocations after the delay. Of the 11, four were relocations; the rest were probably tasks that had lost both copies. The changes were measured together, and only in simulation.

## Decisions

- **`RecoveryTracker` widens the planner's scope in steps:** returns and new workers, then swaps between existing copies, then everything. The catch-up counts for at most 60 s, so an overloaded cluster is still balanced.
- **A new worker is one with fewer copies than its share of the tasks.** That needs no memory, so it survives a change of coordinator. A worker that joins during a catch-up runs 8 tasks after 12 s in six of seven seeds and after 33 s in one; before, seed 1 took 22 s.
- **Small copies are not delayed.**
- **A task whose known lag grows is measured at once.** Waiting for its catch-up left an overloaded task unweighed for 60 s instead of 6. The table above predates this rule.

| Choice of a standby, one slow worker of six | Relocations | Standbys per worker |
| --- | --- | --- |
| Restore budget first | 4 | |
| **Below its share first, then budget** | 0 | 10 to 14 |
| Budget ignored | 0 | 13 |

The last is exactly even, but every standby then waits for the slowest worker, and for ever if that never catches up.

## Wrong guess

**Returns cannot conflict with scale-out.** After a full restart every task has a former owner, so tasks that a new worker had just rebuilt went back, and it needed 32 to 54 s in five of six seeds. A task no longer returns from a new worker.

## On real machines

The fix was not enough there: 8 of 20 cut-offs in quick succession stalled for over 2 s. A build that logged the planner
stage of each added or removed standby then ran 16 cut-offs of 5 s, and started 78 new copies.

| Cause | Evidence | Change |
| --- | --- | --- |
| A commit's stall was remembered for 5 s after the session had ended. With the 5 s of the cut that made 10, so the worker was evicted just after it had caught up, and all its standbys were replaced | Twice; 50 caught-up standbys removed and 62 started | A thread that neither owns nor holds a task has no stall |
| A cut-off coordinator's last beacon arrived 3 to 10 s after the network had healed, from a socket that it had closed. It resumed, had not seen its own failure, and regrouped at once | Twice; 16 copies started | Sockets close with `SO_LINGER` 0, and a coordinator's own outage counts as one |
| The same late beacon can arrive after its author has stopped reading heartbeats. Its new failure detector knew of no outage, and it moved standbys at once | In simulation, for 1 of 8 seeds. A longer set-up of the test, on the wrong guess that the copy preceded the faults, only hid it | The start of reading heartbeats counts as an outage; 20 of 20 seeds pass |
| A retained copy replaced a rebuild only if it reported offset 0 | **The model reported 0 for every closed copy; a real worker reports its checkpoint.** With that corrected, `OutageTest` showed 14 new copies instead of 0 | Offsets are compared |
| A returning worker still reported its tasks as running, which counted as caught up | Tasks went back to it before it had a session | Only with a live claim |
| Each worker was quarantined in turn, and one late heartbeat made two incidents of one | In simulation, up to 22 tasks on a worker whose share is 13 | Incidents count relative to the median worker, and swaps resume after 4 s if all weights are known |

With all but the socket option, the same schedule gave 15 measured stalls of 1.3 to 2.2 s. That run also showed a bug in the
fix for [full disks](disk-space.md): a former owner's copy is closed for a moment, and was taken for an incomplete one.

**Wrong guess: that churn caused the longest stalls.** The six stalls of 5.5 to 6.9 s in the logged run came before any new
copy. One slow machine had applied only half of the import to its standbys, and `attest status` counted them like any
other. Its first line now shows standbys that have not caught up.

**Wrong guess: that a copy which `OutageTest` counted had begun before the first fault.** A longer set-up made the test pass,
and a review refused that edit. A late beacon had made a worker coordinator after it had stopped reading heartbeats, so its new
detector knew of no outage. Such a coordinator now delays new copies too, and the test has its original timing.

## Stopping all workers

Each worker handed its tasks to one that got its signal a moment later. Delaying every handover by a timeout solves that,
but slows each step of a rolling restart from 0.3 to 1.3 s, which `FailoverTest` refused. So handovers wait only once three
workers are leaving, and the last placement names the former owner first. The test passed with one seed, and failed with 15 of 24: a leaving
worker that was still acquiring a task passed it on at once, even to a worker without a copy. It now runs the task until
another copy is ready, and all 24 pass.

## Other seeds

| `OutageTest` | Failing seeds | Cause | Change | Then |
| --- | --- | --- | --- | --- |
| Scale-out during a catch-up | 6 of 150 | A task kept its former owner for 30 s after its return, so balancing moves to the new worker were undone | The entry ends when the task runs there | 0 |
| 2 of 20 workers down | 9 of 50 | Mostly, the two held both copies of some tasks, which were rightly rebuilt in 4 s of a 10 s outage. The rebuilders then kept them as standbys, and unrelated standbys moved | The test allows one rebuild for each such task, and no other by an owner. Standbys move to retained copies first, and an excess of one is tolerated | 0 |
| All 6 down | 11 of 150 | A new coordinator's weights caused one move. Its receiver then counted as serving that broker, and attracted its standbys | For a new copy, the broker must lead a quarter of the worker's tasks | 1, with 3 copies |
| Repeated cut-offs | 1 of 120 | Several late heartbeats made two incidents of one | Incidents are separated by a number of heartbeats, not by time | Not swept again |

Still failing: the stop of all workers in 2 of 40 seeds, and the slow worker's share in 1 of 40, where another worker has 15
standbys, which the ranking allows.

## Late beacons

The special cases for a coordinator that resumes were replaced by a term in the beacon. It shares an integer with the report
request ID, because the released decoder refuses further bytes; that release passes the upper bits on. A beacon's age would
not do: a returning coordinator can write a fresh one before it has read its successor's.
