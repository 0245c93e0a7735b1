# A reset took a paused worker for stopped

Found by an independent model tester. After 10 s without a heartbeat, `reset` deleted the topics.

**Cause.** No duration of silence tells a pause from a kill.

**Fix.** `reset` refuses while a claim is live, or a worker's last heartbeat announces no exit. With `--workers-killed`, it halts the tasks and fences the sessions before it deletes anything.

`recover repin` and `upgrade remove` keep the timeout. They delete no state: a worker that returns is bound to its former topic IDs, or registers again. Refusing them too would need the option after every kill, and a killed worker is what `upgrade remove` is for.

That remains a known issue, with a test of the check alone. `PausedWorkerCommandsTest` runs both commands beside a worker that returns under load, and each input gets one result. After the repin of a recreated changelog, input or output, that worker commits nothing; without the repin, it does in three of those six cases. `RollingUpgradeIT` raises the feature level beside one. The cases of a lost control topic also pass without its fence of all sessions, so they do not show which of several guards stops that worker.

**Test.** `RunningWorkerCheckTest`, `RestoreGuardIT.resetRefusesAPausedWorkerUntilTheOperatorConfirmsItsEnd`.

**Cost.** A reset after a kill needs the option.
