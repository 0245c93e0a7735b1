# `reset` took the claim of an ended process for a paused worker

**Found by** one failure of `RegionFailoverIT` on a loaded machine. The load was the first guess, but the refusal named a process that had been killed a minute earlier.

**Cause.** A killed worker's claims stay until they are superseded or revoked. If its successor on the same directory stopped before that, `reset` demanded `--workers-killed`, although every process had provably ended. The check of heartbeats knew that; the check of claims did not ask it.

**Fix.** A claim does not count if its process's heartbeats are followed by its exit, or by another process on its directory. It is not enough that the directory's last heartbeat is an exit: a later process can have claimed a task without a heartbeat.

**Test.** `RunningWorkerCheckTest#claimOfAKilledProcessDoesNotCountOnceItsSuccessorHasExited`.

**Cost.** None.

**Limit.** Like the check of heartbeats, this takes a copy of a state directory for the original. A model reviewer noted that; it was not reproduced.
