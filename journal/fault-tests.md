# An independent check of the promises

The simulation replaces Kafka with a model, so it says nothing about `log.kafka`: the batch writer, the fence and the marker guard. The tests on real processes injected one fault at a time and never lost a message. This check was written from the promises, not from the code, and it is what [testing](../attest-faults/README.md#chaos-tests) describes.

## What the existing checker cannot see

It is a sound model of the payments rules, but it compares two topics. It is not a client history.

| Blind spot | Now |
| --- | --- |
| It reads the input from the log, so an acknowledged send that vanished has no result to miss | Producers record each acknowledgement. A header carries the send's ID to its result |
| It reads each result once, so a result that later disappears or changes passes | A second reader starts after the faults and must get the same records |
| It sees state only through later results, and the tests resent 100,000 events at most | Every event is sent again, aborted ones too |
| It passes on empty topics, and without aborts or takeovers | The test requires aborts, duplicates, rejections and a takeover of each task |
| Promise 3 shows only if a breach happens to repeat a result | The changelog is checked directly |

For promise 3, "no commit after a barrier of another session" is wrong: the network can deliver a replaced claimer's barrier late. Attributing barriers at the proxy would misjudge a queued one. The barrier now carries its claim's offset, a few bytes per acquisition, and the rule is exact.

## Faults found

No run lost, repeated or reordered a result. Reading the code against Kafka's transaction coordinator (4.2.2 and 4.4.0) found no way to tear a transaction either. Two faults stalled tasks without a bound:

1. **An output that the broker refuses stopped every task of its thread.** Only the size was checked before sending. A null key on a compacted topic, or a timestamp beyond `message.timestamp.after.max.ms`, failed the shared transaction, and the next session repeated it. One payment without a key was enough if the output topic was compacted. `RefusedOutputIT` failed in three of four cases. Both are now bad records of their own task. Only a timestamp above the input's is compared with the clock, so a slow clock cannot reject an ordinary result.
2. **A worker that kept pausing got its tasks back each time.** Quarantine followed only an eviction for lack of progress, not a failure verdict. With pauses of 4 s in every 6 s, 24 tasks made 800 moves in each 10 minutes of virtual time. With a quarantine from the second return, there were 13 in the first 10 minutes and none in the next 50.

A third fault was in the local cluster. A run with seed 5 ended in its ninth round, without a violation, when a restarted broker found its port in use. The wait for the brokers tested each port by binding it, every 50 ms, which can collide with the broker's own bind. It now connects instead.

## Runs

Three brokers and three workers on one busy machine, up to three faults at once. Each result was checked, and no disk was wiped.

| Brokers | Seed | Duration | Faults | Committed sends | Aborted sends | Takeovers | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4.2.2, fenced by initializing the ID again | 2 | 9 min | 230 | 1,001,650 | 46,350 | 494 | 0 |
| 4.4.0 | 3 | 11 min | 276 | 1,237,550 | 55,250 | 591 | 0 |
| 4.2.2; two threads, 4 KiB batches | 4 | 14 min | 322 | 2,253,075 | 102,375 | 715 | 0 |
| The same, after the changes to the record encoding | 5 | 5 min | 138 | 855,450 | 44,700 | 300 | 0 |
| The same, after the fix of the fence | 6 | 5 min | 115 | 488,800 | 25,000 | 251 | 0 |

No test had reached the last producer epoch, which a session does after 55 minutes at the default commit interval. `EpochExhaustionIT` ran 34,000 commits on each version: on 4.2.2 the writer took the new producer ID within its session, and on 4.4.0 the session was replaced after 32,000.

Killing all brokers takes the transaction coordinator down too, so the chaos test does not reliably skip a marker. `LeaderlessOutputIT` forces that under a real worker.

## Can the tests fail?

| Removed | Result of one round |
| --- | --- |
| Every fence | 22,494 violations, and the hash chain halted the forked tasks |
| Only the new owner's fence | **Passed**: the coordinator had already fenced the session. The simulation's conflicting placements reach that path |
| Applying a commit only after its confirmation | Tasks halted on a wrong hash, and the test timed out |

## Tests that were wrong at first

- The test of a commit that arrives after the takeover passed without any fence: the broker's transaction timeout aborted it after 60 s. With a timeout of 15 minutes it fails without the fence.
- The leak test bounded the total of descriptors and failed: 316 before 1,000 moves, 693 after. The growth was live runs, from about two to four per task, since each handover checkpoints. It now requires each open state file to exist, to be open once and to belong to the running worker, and bounds the other descriptors by 16 instead of 256. Those stayed at 130, threads at 40 or fewer, and the heap grew by 1 MB. It measures heap and direct buffers, not resident memory.
- On two cores, the test of a dead job's transaction killed the worker before one task's first commit, and then expected that task to rebuild. It now commits first; the assertion is unchanged.

## A review of the changed tests

A separate review checked whether each old test was wrong, and whether its replacement was as strict. The simulation's times come from 2,000 seeds.

| Change | Was the old test wrong? | As strict? | Now |
| --- | --- | --- | --- |
| Placement may take 15 minutes, not 5 | Yes: a halted copy is avoided for 5 minutes by design. 19 seeds took 264–392 s, and the others under 100 s | No: every run got the longer timeout | 5 minutes, or 10 if a copy has halted |
| The backlog need only shrink | Yes for 90 s: one seed committed steadily for 116 s | No: one record in 90 s passed | Also the original total of 5 minutes |
| The idle check waits | Yes: it counted a move's rebuild, and polling just after the last commit | No: one idle second in 90 passed | The first second that starts 5 s after the last work decides. A thread that spins 2.5 s in every 4 s failed 7 of 10 seeds, against 5 |
| The mutation that releases a failed session's claim without a fence was dropped | No promise depends on that fence, but only because the writer sends no commit request after a failure | No: an open write, or one that arrives after the successor's barrier, blocks readers until the transaction timeout of 60 s. The simulation's timeouts of 2 and 10 s hid that | `LeaseTest`, which fails 18 of 20 runs under the restored mutation |
| Descriptors in `TaskChurnIT` | Yes: live runs grow in number | No: runs that were never merged had no bound | They may grow by 640 in 1,000 moves; they grew by 256 |
| The first commit in `BrokerLimitsIT` | Yes: a task without a commit has nothing to rebuild | Yes | Unchanged |
| The transaction timeout in `LateRequestIT` | Yes: it passed without a fence | Stricter | Unchanged |
| Damage to every file in `DiskRecoveryIT` | Yes: it could select a file that no manifest names | No: checking any one file passed | One file again, the largest that the manifest names |

The stricter simulation passed 5,500 seeds. The long campaign ran before these bounds.

Reading the batch encoder, the retries, the offsets of changelog records, `LateClaims` and the fence against Kafka's coordinator (4.2.2 and 4.4.0) found no way to a wrong result. After the abort, an idle session's write has a stale epoch and its commit request is an invalid transition. It did find **a fence that never completed**: each attempt opened a connection and gave it 500 ms. With a handshake of 600 ms even an idle session was not fenced, and with one of 150 ms a session that committed every 100 ms had a new epoch before each abort. Both cases of `SlowConnectionIT` timed out after 30 s. Attempts now share a connection, and the connect timeout doubles. The marker repair had the same timeout and now waits 8 s; no test gives it a slow connection.

`ChaosIT` asserts what the guarantees credit it with, with two qualifications. Its deep audit accepts a directory without a manifest or with an interrupted rebuild, which the last kill can leave. It requires a takeover of each task, but not that a crashed owner returned as a standby and was promoted.

## The check after 0.1.0

A second independent check ran on the product code of commit ef65752, which has its own fetcher and request loop, begins transactions early, skips superseded changes in a rebuild and deletes retained copies early. The chaos test reached too little of that: it restored no old disk and failed no fetch or `AddPartitionsToTxn` on purpose. `-Dchaos.extended=true` adds those faults. No run failed or was repeated.

| Run, on four shared cores | Seed | Faults | Committed sends | Aborted sends | Takeovers | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4.2.2 | 101 | 92 | 441,400 | 13,800 | 191 | 0 |
| 4.2.2, extended | 102 | 93 | 533,000 | 15,500 | 247 | 0 |
| 4.4.0, extended | 104 | 62 | 386,100 | 9,900 | 246 | 0 |
| 4.2.2, extended, after the last merge | 105 | 93 | 436,900 | 17,800 | 173 | 0 |
| `RollingUpgradeIT` from 0.1.0: kills, pauses and lost disks of both builds while they are mixed | 103 | 8 | 252,900 | 6,300 | 61 | 0 |

- **Skipped changes.** A sweep needs 8 MiB of changelog per task, which these runs do not reach. A temporary test wrote 1.5 million events to one task, whose last sweep then started at offset 500 of 533. Six rebuilds were killed while they skipped, and resumed. All 2,011,600 results were right, and the deep audit passed.
- **Early deletion** needs a low disk and a copy retained for 30 s, and the simulation does not count it. A temporary build that always deletes after 1 s passed 400 seeds from 300,001, with 1,875 early deletions. No test does it on a real disk.
- **Simulation:** 5,500 new seeds with 188,163 crashes passed.
- **Mutations:** all 41 patches apply, and the 36 that were run were caught, five of them by integration tests. The five that need thousands of seeds were not run, nor was `EpochExhaustionIT`.

These runs check answers, not the length of stalls. Seed 102 twice injected no fault for over 30 s, on overloaded cores; a passing run keeps no logs, so the cause is unknown.

| Review of commit 64f706e | Was the old test wrong? | As strict? | Now |
| --- | --- | --- | --- |
| `LoadTrackerTest` runs 62 s, not 6 | No: it showed that an overloaded task went unweighed for a minute | No | Commit ef65752 fixed the tracker and restored the 6 s |
| `GroupingTest` waits 30 s after an outage | Incomplete: it still passes, but ends its check before the delayed moves | No: tasks could return 30 s late | It checks both before and after the delay |

## The check with backlogs

A third independent check ran on the product code of commit 612b1ec. That code runs backlogged tasks one at a time, parses batches in recycled buffers, compresses output block by block and dry-runs the application on standbys. No fault test reached a lag of 65,536, so `BacklogChaosIT` is new. An open transaction hides a million events until all are sent; the fault begins after the first results. Every fault below began while a task still had such a lag.

| Run, on four or five shared cores | Seed | Faults | Results | Takeovers | Violations |
| --- | --- | --- | --- | --- | --- |
| `ChaosIT`, 4.2.2, extended | 201 | 62 | 287,750 | 101 | 0 |
| `ChaosIT`, 4.4.0, extended | 203 | 93 | 504,100 | 221 | 0 |
| `RollingUpgradeIT` from bd82b47 | 202 | 8 | 396,150 | 68 | 0 |
| Backlogs: 1 thread, 160 MB heap, 4 MiB budget, uncompressed input | 211 | 12 | 12,233,416 | 66 | 0 |
| The same; from here on with mixed codecs and batch sizes, and aborted input | 211 | 12 | 10,966,520 | 78 | 0 |
| 3 threads, 256 MB heap, 8 MiB budget | 212 | 12 | 11,142,442 | 62 | 0 |
| 1 thread, 1,200 MB heap, no standbys | 213 | 12 | 10,957,570 | 63 | 0 |
| 3 threads, 192 MB heap | 214 | 12 | 10,998,204 | 91 | 0 |

- **One more run failed, because the test was wrong.** The first run of seed 211 expected exit code 143 after SIGTERM at its last fault. That is right for the library workers of `ChaosIT`, but `attest payments` is documented to exit with 0. Each test now names its exact code. The fourth row repeats the run with the same seed and workload. The failed run's logs showed that the budget truncated the filters.
- **Another LZ4 decoder.** After each backlog run in the table, a temporary step read the output with kcat and with Kafka's consumer. The checksums of the keys and values of each partition were equal.
- **Simulation:** 2,000 seeds from 300,001 with 67,877 crashes passed.
- **Mutations:** all 42 patches apply. These 16 were run and caught: `warm-up-discarded`, `apply-after-commit`, `barrier`, `read-isolation`, `record-rollback`, `commit-before-release`, `fence`, `fetch-abort-start`, `fetch-checksum`, `fetch-stale-response`, `fetch-start-offset`, `rebuild-end`, `block-checksum`, `lost-tail-check`, `manifest-checksum` and `search-before-wipe`. The last was caught at seed 751, beyond those of `SimulationTest`.
- **Not run:** the other 26 mutations, of which the four of `ConsumerComparisonIT` touch changed files, and `EpochExhaustionIT`. Nothing here checks the times in `docs/placement.md` or counts dry runs. The proxy holds requests that it has already received, so no run shows that `SO_LINGER` discards unsent ones.

## The check with many tasks and imports

A fourth independent check ran on the product code of commit 70b7e14. No earlier chaos run had hundreds of tasks, an import, two standbys, or the loss of some workers but not all, so `FleetChaosIT` is new. None of its 20 million results across 96 faults was wrong. **Two stalls were found, and that commit has both.** The code behind them is unchanged since 01ab685, where they were not reproduced.

| Run | Seed | Faults | Results | Takeovers | Violations |
| --- | --- | --- | --- | --- | --- |
| `FleetChaosIT`: 96 tasks, 4 MiB budget, on commit a3de8b8 | 302 | 14 | 4,126,828 | 1,230 | 0 |
| `FleetChaosIT`: 320 tasks, 16 MiB budget, backlogs of 300,000 | 303 | 14 | 8,780,432 | 4,298 | 0 |
| `BacklogChaosIT`: 60 s window, 4 MiB budget | 304 | 12 | 11,214,144 | 73 | 0 |
| `RollingUpgradeIT` from 01ab685 | 305 | 8 | 222,900 | 66 | 0 |
| `ChaosIT`, 4.2.2, extended, on three overloaded cores | 306 | 93 | 323,205 after round 2 | | **Stalled**; 0 up to round 2 |
| `ChaosIT`, 4.4.0, extended | 307 | 62 | 432,300 | 229 | 0 |
| `EpochExhaustionIT`, both broker versions | 1 | | 2,178,273 | | 0 |

1. **A transaction that takes longer than `progress.timeout.ms` is aborted and repeated without a bound.** In seed 306 the busiest task fell behind. Its owner counted as stalled although its Produce requests succeeded, and each next owner sent another large transaction. There were 143 evictions in 17 minutes; the task had made 82 commits when others had over 700. Aborted transactions had written about 100 batches, and about 400 once the run was given 20 cores, which did not end the stall. It was stopped 6 minutes after its last fault, without its closing checks, and not repeated. The test's 4 KiB batches and 3 s timeout make this far more likely than the defaults do. Untried: count an acknowledged request as progress, or limit a transaction's size by its duration.
2. **A task waits for its verification behind the merges of all other tasks.** A rebuilt standby counts as caught up before its `VerificationJob` has run, so it can be promoted, and `Acquisition` then waits for that job. With `random.nextInt(70, 140)` as the task count of `Scenario`, seed 410019 keeps three tasks in `ACQUIRING` for 300 s after the faults; it has 200-byte memtables and a saturated job thread. A temporary build in which an awaited owner's merge job bypasses the queue, as a promoted copy's load does, passes that seed.

Both were then fixed:

1. An acknowledged batch counts as progress, unless the previous transaction failed. The first version inferred that failure from the stall's age, which a slow acquisition resets; a review showed that a worker could then fail forever and keep its tasks. Seed 306 passed on three cores, but a seed does not fix the timing, so only `CommitterTest` shows the rule itself. A transaction is still limited by `transaction.timeout.ms`.
2. An awaited job moves to the front of the merge queue. Bypassing the queue was rejected, because large merges could then occupy the threads that checkpoints need. Seed 410019 passes. Of those 40 seeds, 410004 and 410028 then failed `IdleWorkerSleeps`, with 321 and 309 steps a second; that is still open.

- **Simulation:** 2,000 seeds from 400,001 with 69,835 crashes passed. They have at most 24 tasks, and idle tasks are skipped only above 32 per thread, hence the 40 seeds from 410,001 with more tasks. None broke a promise. Besides 410019, seed 410004 failed `IdleWorkerSleeps` with 308 steps a second against 300, for 91 tasks; the cause was not studied.
- **Two runs did not finish, for reasons outside the product.** Seed 301 of `FleetChaosIT` was stopped after three correct rounds of 3 minutes each on four shared cores. In the first run of seed 304, a paused worker woke early and exited with 0 just as the launching shell ended. A stopped dummy process got SIGHUP and SIGCONT in the same situation. The table has the repetition in the foreground.
- **Mutations:** all 42 were caught on 01ab685. Seven needed more than 300 seeds, `revoke-before-wipe` (seed 357) among them; their patches now name directed tests. The 11 whose files changed afterwards, and `append-once`, were caught again on 70b7e14. `barrier` needed exactly 300 seeds there, and `commit-before-release` first failed `WorkerNeverFails`.
- **A wrong test.** `ConnectionFaultIT` failed once without a mutation: the append succeeded, at the offset of a single attempt. Its proxy rule dropped the first Produce response of any client, probably a late one from the broker that the previous test had paused. The test now has its own client. A review found the first version weaker, because only one of the three appends used that client; now all do.
- **A fault that missed.** `DiskRecoveryIT` once ran out of heap in its own JVM, after a round of almost three minutes had produced millions of IDs. In a repetition on the idle machine, stack samples showed it trying again and again to pause the worker inside a transaction. Its worker now sends small batches, so a transaction stays open for many requests; the load and the assertions are unchanged.
- `mvn verify` passed on two cores in 34 minutes, on 01ab685.

## Not covered

The controller quorum does not go through the proxy, so only pauses and kills cut a broker off from it. The chaos tests keep the default truncation delay, so nothing is truncated in them; the simulation covers that. The seed does not fix the processes' timing, so a failure is studied from its kept logs, not replayed.
