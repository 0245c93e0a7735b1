# The simulation

**Problem.** The promises must hold for every order of crashes, pauses and lost messages. A test on real processes sees a few dozen faults a minute and cannot repeat one.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where to cut | Kafka's wire protocol; the `Log` interface | `Log`. The Kafka clients have their own threads and clocks. The price is that `log.kafka` is not simulated, so one contract test runs on both |
| How closely to copy Kafka | As the brokers behave; as weak as the interface allows | Weak. A fence returns before the markers are written, and a failed append can arrive 20 s later. The Spin model was weakened in the same way and still holds |
| When to check results | Read the output at the end; check at the brokers' commit decision | At the decision. The failure is then reported at the event that causes it |
| How to model several inputs | Predict their interleaving; follow a trace topic | Follow. The interleaving depends on fetch timing, so the model checks that each line is a legal next step |
| How to mutate | Switches in the product; patches | Patches, compiled onto the front of the class path. Production code carries no switch that could disable a safety rule |
| Which faults per seed | All; a random subset | A subset. In the first version kills were always on and fault gaps as short as 50 ms: 91 runs had 2,776 crashes but only 41 failed sessions, since few workers lived long enough. The next mix had 1,704 in 990 runs |

## Bugs found in the product

None gave a wrong result. The first 1,000 seeds found no violation of the four promises, and none has since.

| Bug | Found by | Fix |
| --- | --- | --- |
| A replaced owner that had not noticed yet lost its position in a repartition topic, which its successor had trimmed. It published a halt that stopped every copy of a healthy task | `HaltsOnlyOnDamage`, 10 of 2,000 seeds, minutes after trimming was added | A lost position counts only when a second acquisition finds it at the same commit. Reading the code for the same kind found another case: a late reply to the offsets request could show a successor's truncation. Verification now reads up to that reply's end offset |
| A running owner without standbys did not notice that the changelog had lost its last commit. It kept extending a chain that could not be rebuilt, and a restart reused the disk | `LogDamageHalts`, 3 of 2,000 | A commit offset that is not above its parent's halts the task. The record is applied only after the halt is published: a checkpoint of it would hide the gap, and never applying it would leave the last copy behind the output |
| An unused copy was deleted because the task had a live claim, but the claim was a dead worker's, and the log was damaged | `FilesSurviveLogDamage`, 1 of 1,000 | Delete only behind a later commit |
| Before the first truncation, a rebuild started at offset 0: 1,000 commits where 16 were needed | `EveryInputGetsItsResult`, 1 of 2,000 | Always start at the rebuild start |
| A worker that waited for a slow disk was evicted as stalled. Its tasks overloaded the next worker, and placement never settled | `PlacementSettles`, 1 of 2,000 | Only a checkpoint that hangs is a stall. In 20 seeds of that configuration, 2 failed without the fix and none with it |
| A worker that began to read heartbeats during a broker outage became coordinator, and evicted a peer for the stall that the outage had caused | A placement test, after a change to the simulated log reshuffled its seeds; then 9 of 450 seeds | No eviction before a coordinator has watched for a progress timeout: 0 of 450 |
| After an unsafe setting at the first start was corrected, a task appended its barrier before the identity record had been written. If that worker then died, every later one took the changelog for a sign of a lost control topic | `HaltsOnlyOnDamage`, 3 of 29,109 | The fault ends only once the identity is registered. The first guess, that compaction had moved the identity past a reader's end offset, was wrong: the trace had no identity record at all |
| A task without an owner was not given to the only worker left, for 5 minutes after that worker's disk had been full | `EveryInputGetsItsResult`, 1 of 29,109 | The last resort for a failed owner also covers an absent one |
| A healthy worker kept reporting that it was cut off from Kafka, and refuting the suspicions. `IsolationDetector` subtracted the silence from a separate clock reading, so a promptly answered probe seemed to belong to the next silence. No task moved | `PlacementSettles`, seeds 19300194, 20300100 and 20900196, all with a failure timeout of 90 ms | The probe is forgotten once the silence ends |
| An owner's last commit landed at offset 0 of a recreated changelog, with a schema offset from the former topic. `CommitReader` moved forward to that offset, the end of the log, so `recover repin` timed out on every attempt | `RunbookStepsSucceed`, seed 122400253 on c59794fc | The schema search never moves past the commit, and reports a gap |

## Holes found in the simulation

Mutations that survived 2,000 seeds, a line coverage report and reading the runtime showed what it could not see.

- **`fence-before-tombstone` survived.** A partition cut all of a worker's connections or none, so no worker could commit on a stale view of the control topic, or append while its fence was stuck. With partitions of single connections it was caught at seed 1,119. It and `identity-before-claim` (seed 2,359) need more seeds than the build runs.
- **`topic-id-check` survived.** A recreated input was empty, so its positions were out of range and the task halted anyway. It is now refilled.
- **`disk-ahead-check` was caught only by luck.** Without it, repeated barriers grow the log past the disk's commit and the chain check halts the task. The mutation now removes both checks.
- **Releasing the claims of a failed session without a fence survived, and was dropped as harmless.** The commit request is sent only after every record is acknowledged, so the next barrier waits for that transaction. That fence saves the transaction timeout, not a promise. A [review](fault-tests.md#a-review-of-the-changed-tests) restored the mutation, with a unit test.
- **The disk scan was written to find packed UUIDs and could not:** the store interleaves their digits. Its count of IDs found looked healthy because of the text IDs. It now claims only those.
- **The clock stood still during a step,** so code that runs when time passes between two tasks was out of reach. It now ticks.

## Failures that were not bugs

- Another client's aborted transaction on a changelog that no worker had used yet made workers refuse to start. That is right, and the fault now waits for the first record.
- The coordinator avoids a copy for 5 minutes after disk errors. The first timeout for a settled placement was also 5 minutes. It is now 10 in a run with a halted copy, and a separate limit of 90 s applies to processing.
- An overloaded configuration drained its backlog in more than 90 s. The limit now applies to the time without a shrinking backlog, and one of 5 minutes to the whole.
- An I/O error while a worker lists its directory at start-up ends the process with that error, as one while opening it does.

## Seeds that still fail

Both exceed a liveness timeout on c59794fc. Both passed in a diagnostic run with every `Simulation.await` timeout extended by 600 s. The committed timeouts are unchanged.

| Seed | Property | Cause |
| --- | --- | --- |
| 124200350 | `EveryInputGetsItsResult` | A slow final rebuild. One worker replays about 250 commits for each of five tasks, at 2 per second and task, with memtables of 200 bytes and background jobs delayed by up to 300 ms. The tasks are `ACQUIRING` and apply commits throughout. They run after 116 to 123 s, the first one 14 s after the timeout, which counts only processed input as progress |
| 123000108 | `PlacementSettles` | Slow transfers to new standbys. They are limited to 20,000 bytes/s per worker, and one response in 30 has a flipped bit, also after the faults have stopped. The last standby is ready 10 s after the timeout. Every task has a running owner, and no input is unprocessed. A trace of the transfers shows no hang and no overload, which had been the guess. The source had just been rebuilt with memtables of 200 bytes, so four transfers pinned unmerged checkpoints of 1.2 to 1.8 MB, which merges later reduced to 18 KB. Their 6.4 MB take 320 s at the source's limit, and they advanced throughout |

## The campaign of 0.3.0

Of seeds 500000000 to 500007999 on ce286b94, with 247,552 crashes, 8 failed.

| Seeds | Cause |
| --- | --- |
| 500001809, 500002518 | [The order of reseeds](reseed-of-equal-progress.md) |
| 500000736 | [A false positive](simulation-false-positives.md) |
| 500001885, 500003795, 500006179, 500006220, 500007556 | `PlacementSettles`, with [slow standbys](truncation-passed-standby.md). Only 500003795 fails on 1a01c629, where the order of events differs |

## Known limit

The running owner's check compares offsets. If another client refills the lost offsets first, the gap is found only by a standby or a rebuild, which then halts. The simulation therefore does not combine foreign transactions with damage to the log.

## The second campaign

The first campaign (1,000,187 crashes) had four seeds that stalled. After their fixes, and with the stricter liveness bounds, the same command ran 1,001,700 crashes without a failed seed.

`attest-faults/simulate --first-seed 10001 --crashes 1000000 --threads 24` took 13 minutes on 24 cores of an AMD EPYC machine, with JDK 17. These were its results on commit cac6246, before release 0.1.0.

| Measure | Count |
| --- | --- |
| Seeds | 29,058 |
| Crashes | 1,001,700: 361,801 kills and 639,899 power losses. 362,707 hit a worker with a running task, and 153,480 were inside a disk operation |
| Commits, and outputs compared with the model | 14.7 million, 212 million |
| Verdicts | 661,547 `REUSE`, 463,531 `REPLAY`, 179,276 `REBUILD`, 133,037 `HALT` |
| Phase transitions | All 16; the rarest, `STANDBY` to `RESTORING`, 2,878 times |
| Runs with damage to the log | 4,449, all halted with their files kept |
| Seeds that failed a promise or any other property | 0 |

A shorter campaign ran after 0.1.0, on commit 70b7e14: seeds 400,001 to 402,000 had 69,835 crashes, 1.0 million commits and 15 million outputs, and none failed.
