# The status showed committing workers as down

**Found by** a model tester, beside [a reset under running workers](reset-while-running.md).

**Cause.** `attest status` took the absence of heartbeats for the absence of workers, also while their partition accepted no write.

**Fix.** If it sees no worker, it appends one empty record there. If that fails or takes 10 s, the tasks' phase and stall are `UNKNOWN`, with the cause. If it was only slow, the status is read again. The in-sync replicas would not do as evidence: a dead follower hides heartbeats while it is still among them. Neither would commits, of which an idle task has none.

**Test.** `StatusWithoutHeartbeatsIT`.

**Cost.** While no worker runs, the command writes that record, if it has the ACL.

**Open.** A quota that throttles only the workers is invisible to another client.
