# A broker probe missed a cut after a change of leaders

Found by `UnreachableBrokerIT`, which failed once: a task moved only after the progress timeout, and its owner was quarantined for minutes instead of getting it back.

**Cause.** An owner probes a broker through a partition that the broker led at the last description, up to 30 s ago. The new leader answered, so no probe was late, and only a late probe renews the description. The failed run's log fits this: it reports no unanswered broker.

**Fix.** Until the description is new, the broker must also answer a direct request. That costs one more small request per broker and probe.

**Test.** `UnreachableBrokerTest#findsACutBeforeTheOwnerHasDescribedTheNewLeaders`.
