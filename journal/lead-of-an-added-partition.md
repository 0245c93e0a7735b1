# A task closed windows before it had found an added partition

**Found by** a review of the manual, which admitted a lead of 10 s of event time. `SourcePartitionsTest#taskDoesNotLeadAPartitionThatWasJustAdded` confirmed it: a record in the new partition was late, although it was written before the record that closed its window.

**Cause.** `BacklogGate` allowed that lead so that live input needs only the worker's two probes a second. That suits a set with a window of days, and not a window of seconds.

**Fix.** In a job with windows or timers, a record advances time only after a probe of the partition counts that began after its fetch.

**Rejected.** Probing only when a handler is due: a record is also late for a window that was never opened.

**Wrong guess.** [The first analysis](open-operator-bugs.md) expected a request for each fetch of each task. The tasks of a worker share the probe, so at most one is in flight.

**Cost.** Live records of such jobs wait for one or two round trips to any broker. It was not timed. Other jobs, including payments, are unchanged.

**Limit.** A broker whose metadata lags can miss a partition for that long. A record that is written to the new partition after the probe, with an earlier timestamp, is late as in a job without `setMaxDelay`.
