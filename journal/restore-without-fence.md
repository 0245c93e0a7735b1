# A restore left the exported application running

An independent tester of the operator's tools restored a backup that preceded an upgrade from 0.1.0, or a recreation of the output. One old worker was paused meanwhile. All 300 later payments had two results.

**Cause.** `cutover` fenced the exported application only if the backup named the new application's output by its topic ID. That column was empty or stale.

**Fix.** `Predecessors` also reads the exported application's control topic, as for every other application. It compares outputs by name, because a repin of an output halts no task.

**Cost.** An exported application without identity records is fenced by a restore into any output.

**Test.** `RestoreSuccessionIT#exportedApplicationIsFencedAfterItsOutputIsRecreated`.
