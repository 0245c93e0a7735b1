# The manual contradicted itself

An independent model tester found nine pairs of sentences that disagreed.

## The code changed

| Promise | Contradiction | Fix |
| --- | --- | --- |
| A bad record is retried | After a dead letter, records that failed with the same call stack were dead-lettered at their first failure, so one brief error lost a valid record's result | Each gets one immediate retry (`FailedRecordTest.recordThatFailsOnceAfterADeadLetterWithTheSameCallStackIsRetried`). That doubles the calls for a series of bad records. The full 5 s would limit it to [0.2 records/s](bad-records.md#retries) |
| One result per input after the runbook | Not if the results end between two states | [Recovery aligns them, or refuses](state-and-results-diverge.md) |
| A foreign transaction on an output delays only readers | Without Read on the output, the worker waited | That ACL is [required at the start](torn-transaction.md) |

## One sentence misdescribed the code

| Sentence | The code |
| --- | --- |
| A dry run "reads unverified state" | Only a standby that has caught up is offered for one. It has compared its commit's hash with the changelog, so its state is that of a real commit. It lacks only the proof that no later commit exists, and its effects are discarded |
| A deleted topic halts tasks "until the check passes" | It needs `repin`, as the runbook says |
| The payments job writes to a compacted output | Such an output is refused. The fallback for a null key covers only the time until the next check |

## The stronger sentence cannot hold

- **No result depends on a worker's clock.** Let the only two brokers differ by a week, and a record have the later one's time. If that broker is right, the record must advance stream time; if it is wrong, doing so expires the window. The two cases differ in nothing that Kafka shows, so any rule without a third clock fails in one of them. The worker's is the only other. Fencing, verification and the number of results use no clock.
- **A changed definition never resets state.** A store that is rolled back and added again has missed the records in between, and the input may no longer have them. Keeping its entries would give a state that some inputs never affected, against the first promise. Refusing it would make every rollback final, against the promise that a deployment can be repeated. So it starts empty, like any added store. No change resets a store that is in use.
- **A window shorter than any earlier one is refused.** A canary with a longer window must apply it, or it accepts IDs that its own setting calls duplicates. Refusing the shorter window from then on would refuse every other worker at its next restart, and the canary's rollback. Only a window that all workers have had can be pinned.
