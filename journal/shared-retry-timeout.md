# A short outage dead-letters valid records: an attempt that was withdrawn

**Found by** a review of the manual. After one bad record, every failure with the same call stack got one immediate retry instead of 5 s, for a minute. A lookup that throws one exception for an unknown customer and for an outage sent all valid records of that outage to the dead-letter topic. A failure without a stack trace had no such shortcut, so a series of those blocked its task for 5 s each.

**Cause.** The shortcut judged a record by the failures of others. It existed because [5 s for each record](bad-records.md#retries) limit a task to 0.2 bad records a second.

**Attempt.** A record is dead-lettered only if it has itself failed twice, at least 5 s apart. The signatures are deleted. A series shares the wait through a *trial* (`FailureTrial`): after its last commit, the task abandons its staged work, processes its backlog without the records that fail, and notes those. It then acquires itself again. Each noted record that fails 5 s later is removed at once.

| Option | Outcome |
| --- | --- |
| 5 s for each record, and an exception type that skips them | Exact, but an upgraded job with 1% bad records would fall to 20 records a second |
| Keep the shortcut, but only during a series | An outage during a series still diverts valid records |
| Call the fetched records ahead, and discard each call's writes | A call would see a state without its predecessors' writes. Its outside effect, such as a payout after a check of the balance, could be one that no crash causes. It also cannot reach the records that an ordered stage has spilled |
| Remove the record provisionally, hold the commit for 5 s, and call it again | Repeats no valid record, but the second call sees a later state, and every wait for a commit would have to tolerate the hold |
| A trial that is never committed (built) | It equals a crash, which every part already handles, and needs nothing of the order of calls |

The four rejected designs were worked out against the code, and not run.

**Wrong guess.** The first version began a trial whenever the last failure was in no trial's notes. A valid record that had failed once and then succeeded in the trial was in none, so the task ran trials for ever. A reading of the change found that; a trial now needs a failure in the current execution.

**Tests.** `RepeatedFailureTest`: the outage; 20 failures without a stack trace; 100 bad records among 1,000, with and without an ordered stage, where 450 valid ones fail only in the trial; that valid record; and single bad records, which start no trial. `BadRecordSeriesTest` has 10% bad records under live load and the simulation's faults; 24 seeds were exact.

**Cost.** Each single bad record delays its task by 5 s, where only the first of a call stack did. During a series, valid records are called twice, results take 5 to 10 s, and the task needs an acquisition for each trial. A trial ends after 10 s, a second without work, 50,000 failures or the task's share of twice the write buffers, so a backlog with a series drains at two fifths of the usual rate or less. These figures follow from the constants, and were not timed.

**Why it was withdrawn.** [The patch](../experiments/shared-retry-timeout/README.md) passed its own tests, but made a job with a steady share of bad records too slow:

| Check | Result |
| --- | --- |
| `SimulationTest`, whose orders job has bad records | Seeds 72, 163, 206 and 233 did not drain their backlog in five minutes. Seed 72 has a write buffer of 5 kB, and needed 179 trials for 1,542 dead letters |
| `TransferTest#stoppingOwnerProcessesInputDuringTheTransfer` | It requires no lag 3 s after the last record, which no rule with 5 s for every bad record can meet |
| A real broker, 5% bad records among 100,000, reads of 20 ms | 135 s instead of 93 s, one run each |

The second is a conflict of two promises, and no defect of the trial: a bad record that is judged within 3 s cannot have had 5 s of retries. A fix needs the decision that a job with bad records may lag by 5 to 10 s, and fault tests that allow for it.

**Limit of the attempt.** A noted record has two attempts and one immediate retry. Two separate outages that hit both still divert it: a model reviewer got all of 500 valid records dead-lettered, with 1 s of outage during a trial and 3 s after it.
