# A worker with a hanging disk took tasks and never exited

Found by an independent model tester: while fsync hung on one worker, a healthy task moved there and stalled as `CHANGELOG_UNREACHABLE`. SIGTERM never ended that worker.

**Cause.** Only a running task measured its wait for the disk. An acquisition counted as advancing once its barrier was written, and a blocked standby with a small lag as caught up. Closing the state directory waited for the hanging job.

**Fix.** A copy whose store has accepted no commit for a second is not caught up and claims no handover. As an owner it reports `DISK`, and counts as stalled unless the worker's checkpoints advance. So do the waits for the checkpoint before a verification or a snapshot. A stopped worker waits 5 s for its stores and 10 s for its directory, which stays locked until the jobs end. The first attempt bounded only the second wait, and the real process still hung.

**Tests.** `HangingDiskTest`, `WorkerResourcesTest`, `WorkerSupervisorTest#endsWhileClosingTheStoresHangs`. The waits before a verification and a snapshot have no test of their own.
