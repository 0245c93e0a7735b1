# The journal

Each file is one design decision or one bug: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time; [the manual](../README.md#documentation) describes the current one. Each topic lists its main designs first.

## Processing records

- [The hot path](hot-path.md)
- [Draining a backlog](backlog.md)
- [Threads and loops](threads.md)
- [One scheduler for a thread's tasks](task-scheduler.md)
- [Undoing a failed record](bad-records.md)
- [Keys that reach the wrong task](partitioning.md)
- [Whose clock judges a timestamp](broker-clock.md)

<details><summary>Further entries</summary>

- [Why format version 2 drained a backlog more slowly](backlog-regression.md)
- [Bounding the cost of a batch](batch-limits.md)
- [Concurrent `recover dead-letter` commands copied a record twice](concurrent-dead-letters.md)
- [Valid records were dead-lettered without retries](dead-letter-without-retry.md)
- [Where a failover and a restart spend their time](failover-timeline.md)
- [A fast majority of brokers expired the window](fast-broker-clock.md)
- [A header key that is not UTF-8 was changed](header-key-bytes.md)
- [A result did not have its input's negative timestamp](negative-timestamps.md)
- [`recover dead-letter` copied wrong records, or to wrong topics](operator-dead-letter.md)
- [Parsing payments](payment-parsing.md)
- [The CPU time of a record](record-cost.md)
- [What a worker's CPU time consists of](fixed-costs.md)
- [The targets for CPU time and latency, against 0.3.0](cost-table.md)
- [A deserializer's reused object changed queued records](reused-deserializer-object.md)
- [A serializer's reused array changed pending writes](reused-serializer-array.md)
- [Short calls were abandoned, and a skip passed nothing](short-calls-abandoned.md)
- [Failures without a stack trace shared one signature](stackless-failures.md)
- [A skip applied to a later record with the same offset](stale-skip-decision.md)
- [A job without stores reordered a key that had moved](stateless-resize.md)
- [Stray records and slow heartbeats](stray-records-and-slow-heartbeats.md)
- [A producer changes from seconds to milliseconds](timestamps-in-seconds.md)
- [Retries were accepted again before a task had learned its partitioner](unlearned-partitioner.md)
- [Fast brokers still expired the window](worker-clock-majority.md)
- [Without a majority, a fast owner trusted its own clock](clock-without-majority.md)
- [A decimal of Kafka Connect was accepted with another amount](connect-decimal.md)
- [The dead letter of an undecoded record lacked its header](dead-letter-of-an-undecoded-record.md)
- [Each task kept its last record](last-record-on-the-heap.md)
- [The lookback took timestamps in seconds for expired](lookback-invalid-timestamps.md)
- [Limits of time and absence that remain](remaining-time-limits.md)
- [One record's timestamp for `restorePair` stopped every worker](restored-pair-timestamp.md)
- [A retry on a slow disk never ended](retry-waits-again.md)
- [A start time matched a transaction marker](start-at-transaction-marker.md)
- [Three kinds of valid payment were rejected](unusual-json.md)
- [Wrapped keys made separate merchants without a report](wrapped-keys.md)
- [A fast first timestamp ended the comparison with the workers' clock](fast-first-timestamp.md)
- [The lookback took a retry for the first payment](lookback-extension.md)
- [A short outage dead-letters valid records: an attempt that was withdrawn](shared-retry-timeout.md)
- [A second producer gave keys a second state, without a halt](stray-key.md)

</details>
- [A retry in another partition overtook the lookback](retry-overtook-the-lookback.md)
- [The lookback dropped the IDs of moved merchants](lookback-of-a-moved-merchant.md)
- [An empty timestamp lookup was taken for a proof](empty-timestamp-lookup.md)

## The store

- [Our own store engine instead of RocksDB](store-engine.md)
- [What the disk's evidence says](evidence.md)
- [The windowed set](windowed-set.md)
- [The key-value store](key-value-store.md)
- [Checkpoints, and how the store was tested](checkpoints.md)
- [State beyond the memory](large-state.md)
- [Proving that a copy has all its runs](state-digests.md)

<details><summary>Further entries</summary>

- [The heap of a worker with 200 million IDs](collector.md)
- [Colliding keys shared one probe sequence](colliding-keys.md)
- [A restart that does not wait for its filters](combined-filter.md)
- [A deleted state directory looked like a full disk](deleted-state-directory.md)
- [A rebuild failed in a deleted task directory](deleted-task-directory.md)
- [Arriving tasks blocked the running ones](directory-sync-at-open.md)
- [Copies that fill the disk](disk-space.md)
- [A flipped bit in a resident filter hid an entry](flipped-filter-bit.md)
- [A flipped bit in an index on the heap hid an entry](flipped-index-bit.md)
- [Colliding IDs](hash-collisions.md)
- [Damage on the owner's heap](heap-damage.md)
- [An interrupted wipe left its files for good](interrupted-wipe.md)
- [Large values exhausted the heap](large-values.md)
- [One merge filled the disk for all tasks](merge-filled-disk.md)
- [Filters outside the heap](off-heap.md)
- [A large copy of version 1 ran without some live runs](omitted-version-1-runs.md)
- [A shortened time to live reclaimed nothing](shortened-time-to-live.md)
- [Simultaneous sweeps exceeded the heap and the quota](sweep-budget.md)
- [When a key-value store is swept](sweep.md)
- [A run of version 1 was trusted on its manifest](unlabeled-runs.md)
- [A bad sector stopped its task for good](unreadable-block.md)
- [Wipes blocked the running tasks](wipe-blocks-running-tasks.md)
- [A restart reset the count that triggers a changelog rewrite](retained-bytes-after-restart.md)
- [Prefetches were limited for each task, but not for the worker](unbudgeted-prefetches.md)
- [A standby without free memory did not overtake its owner](standby-without-memory.md)

</details>
- [A backlog of one merchant, against 0.3.0](hot-merchant.md)

## Commits and the Kafka clients

- [Two transactional IDs in turn](commit-cycle.md)
- [Writing transactions](transaction-writer.md)
- [Fetching without `KafkaConsumer`](fetcher.md)
- [Queues of transaction markers](marker-queues.md)
- [Even marker queues, and one period for the session](coordinator-balance.md)
- [Requests that slow brokers caused](requests-under-overload.md)
- [Settings and structure of the Kafka clients](kafka-clients.md)
- [CPU time at 2,500 events/s](steady-cpu.md)

<details><summary>Further entries</summary>

- [Latency on busy brokers](broker-load.md)
- [An application's own kafka-clients](client-versions.md)
- [Commands failed while one broker was paused](command-with-silent-broker.md)
- [Commit latency on a shared core](commit-latency.md)
- [The size of a commit record](commit-size.md)
- [A commit without the transaction coordinator](direct-commit.md)
- [The documented ACLs did not suffice for a repeated commit](documented-acls-ended-sessions.md)
- [A Kafka I/O thread ended for good](ended-io-threads.md)
- [A malformed JAAS setting printed its password](jaas-password.md)
- [Why Kafka 4.0 brokers are refused](kafka-4.0.md)
- [Which Kafka settings stop a worker](kafka-checks.md)
- [A reader stayed with a follower that had left the ISR](lagging-read-replica.md)
- [An idle task waited for a broker without partitions](lookup-waits-for-every-broker.md)
- [An error printed a line of a pasted private key](pasted-private-key.md)
- [A security plug-in's own settings were refused](plugin-settings.md)
- [Stalls of the Kafka clients, and the test that finds them](protocol-faults.md)
- [Transactions under a producer quota](quotas.md)
- [A renewed keystore stalled the worker](renewed-keystore.md)
- [One live broker counted as a cluster of one](replication-waiver-in-outage.md)
- [A result above `segment.bytes` ended the session at each attempt](result-above-segment-size.md)
- [A rotated SASL password needed a restart](rotated-sasl-password.md)
- [A task kept the topic settings of its acquisition](stale-topic-settings.md)
- [The state flag's writes timed out](state-flag-timeout.md)
- [Slow reads from tiered storage](tiered-reads.md)
- [Timeouts did not grow](timeouts-that-did-not-grow.md)
- [Workers refused a topic that had just been created](topic-unknown-to-brokers.md)
- [A fetch that outlasted the longest timeout was repeated at the same size](fetches-on-a-slow-link.md)
- [Full batches grew beyond the limit at the broker](recompressed-batches.md)
- [Brokers that had lost their controller were believed](stale-brokers.md)
- [zstd input of level 20 to 22 halted a task without a temporary directory](zstd-window-without-native-code.md)
- [A stale broker hid an added partition](stale-partition-count.md)

</details>
- [One slow or dead broker](slow-broker.md)
- [Requests that grew with workers times brokers](probe-volume.md)
- [A new client never reached a slow broker](timeouts-of-a-new-client.md)
- [Lookups at a broker went one at a time](lookup-connections.md)
- [The consumer group stayed behind a stopped application](final-group-offsets.md)
- [2,048 tasks on two workers overflowed the stack, and a small heap](many-tasks-on-one-worker.md)

## Failover and placement

- [Failure detection and the steps of a failover](failover.md)
- [Failover on slow brokers, cuts from Kafka, and overload](failover-steps.md)
- [The planner](placement.md)
- [A stored target and one state per member](target-placement.md)
- [Moving tasks off a slow worker](slow-workers.md)
- [Failovers on saturated brokers](saturation.md)
- [Finding stalls](stalls.md)
- [A fence counts only after an acknowledged write](durable-fence.md)

<details><summary>Further entries</summary>

- [A worker that got no large responses kept a task in its acquisition](acquisition-without-responses.md)
- [Lookups on a slow disk](background-lookups.md)
- [Background work of one task burdened the others](background-work-in-failovers.md)
- [A barrier read the offsets of another layout](barrier-across-layouts.md)
- [New copies after an outage](churn.md)
- [A failed append of a claim stopped the worker](claim-append-race.md)
- [A worker's restart let future timestamps pass](clock-majority-after-restart.md)
- [Starting with a cold page cache](cold-start.md)
- [Control traffic at 1,000 workers](control-traffic.md)
- [An owner kept a task whose input it could not fetch](failing-fetch.md)
- [How a session is fenced](fencing-call.md)
- [The first start of 1,000 workers](first-start.md)
- [Keeping tasks grouped by leader](grouping.md)
- [Moving a task to a new worker](handover.md)
- [A hang in a callback stopped every task](hang-in-callback.md)
- [A worker with a hanging disk took tasks and never exited](hanging-disk.md)
- [The lag of a halted task omitted records](incomplete-lag.md)
- [Verdicts during an overload](overload.md)
- [The partition count check waited for Kafka's controller](partition-count-check-stall.md)
- [The peer network](peer-network.md)
- [Empty connections blocked the peer port](peer-port-delay.md)
- [A broker probe missed a cut after a change of leaders](probe-of-former-leader.md)
- [Rebuilding through Kafka](rebuild.md)
- [A restart with 5 GB of state](restart.md)
- [The order of a restart's work](restart-order.md)
- [Stalls of 0.4.0 against 0.3.0](failures-at-peak.md)
- [SIGTERM during the start-up gave exit code 143](sigterm-during-start-up.md)
- [SIGTERM stopped the input for a whole transfer](sigterm-stops-input.md)
- [A cut-off standby counted as caught up](stale-standby.md)
- [Two stalls after rollbacks](stalls-after-rollbacks.md)
- [A worker that started in a Kafka outage looked dead and misconfigured](start-in-outage.md)
- [A worker's start-up, and the script's JVM options](start-up.md)
- [Running tasks starved a rebuild of memory](starved-acquisition.md)
- [Copying state from a peer](state-transfer.md)
- [`attest status` listed tasks that do not exist](status-of-resized-changelog.md)
- [A 300 ms timeout, and successors](suspicions.md)
- [A transfer could move the rebuild start too far](transferred-rebuild-start.md)
- [`status` showed "input lag 0" for an unknown lag](unknown-lag.md)
- [A broker that no worker reached caused evictions](unreachable-leader.md)
- [A stalled release had no reported cause](unreported-release.md)
- [Full disks deleted every complete copy](full-disks-deleted-copies.md)
- [A hanging worker kept its tasks during a broker's outage](hang-during-an-outage.md)
- [The launcher's JVM options](launcher-options.md)
- [The maximum of a timeout stopped all processing](maximum-durations.md)
- [A slow worker kept its tasks unless a probe showed why](slow-workers-without-a-cause.md)
- [Three stalls without a fix](stalls-that-stay.md)
- [Every worker of a first start looked up every partition](first-start-lookups.md)
- [The status showed committing workers as down](status-without-heartbeats.md)

</details>
- [The stall of a kill and of the return, at 40,000 events/s a core](stall-at-full-rate.md)
- [The round trips of an acquisition](acquisition-round-trips.md)
- [A rolling restart that is faster than a restart](rolling-restart.md)
- [Compiling a restart without profiling code](profiling-deferral.md)
- [No task returned to a worker that missed a broker](hand-back-beside-a-slow-broker.md)
- [A cut from one broker during a handover stalled a task](cut-during-a-handover.md)
- [A stop ended beside a transfer that advanced slowly](slow-chunk-ended-a-stop.md)
- [Thousands of tasks returned 32 at a time](slow-return-of-many-tasks.md)
- [False failovers on saturated cores](false-failovers-on-saturated-cores.md)
- [A transfer of small files waited for a background job for every two](transfer-of-small-files.md)

## The audit: losses in Kafka

- [One audit from recorded history](audit.md)
- [Deleted evidence counted as intact](deleted-evidence.md)
- [A coordinator loses the decision of a confirmed commit](lost-decision.md)
- [Two coordinators decide one transaction in opposite ways](torn-transaction.md)
- [Brokers that skip transaction markers](skipped-markers.md)
- [A first start that repeats results](second-application.md)
- [One check before a halt is cleared](final-check.md)

<details><summary>Further entries</summary>

- [The changelog was never truncated](changelog-never-truncated.md)
- [Repairing a truncated changelog](changelog-snapshots.md)
- [A delayed marker ends the next transaction on Kafka 4.1](delayed-marker.md)
- [A deposed coordinator could prove a lost marker](deposed-coordinator.md)
- [An end offset from a deposed leader](deposed-leaders.md)
- [A task halted for a marker that was not lost](false-lost-marker.md)
- [Lost input went unnoticed before a task's first position](first-position.md)
- [The gap check prevented the repair of a truncated changelog](gap-check-below-the-log-start.md)
- [Three more causes of a growing changelog](late-truncation.md)
- [A lost control record restored a partitioner candidate](lost-candidate-removal.md)
- [A lost claim left its owner unfenced](lost-claim.md)
- [A leader that lacks the position's epoch](lost-epochs.md)
- [A halted task's output partition kept its lost marker](lost-marker-of-a-halted-task.md)
- [A lost commit marker stalled its task](lost-marker.md)
- [An output lost only a commit marker](lost-output-marker.md)
- [A lost partition registration left a transaction without markers](lost-registration.md)
- [A lost repair was repeated](lost-repair.md)
- [A lost tail that no disk has](lost-tail-without-checkpoint.md)
- [A restored marker committed an incomplete transaction](marker-of-an-incomplete-transaction.md)
- [A partly lost commit record hid its results](partly-lost-commit.md)
- [A lost tail is refilled under a running owner](refilled-changelog-tail.md)
- [The repair of a tear hid later lost commits](repair-hid-lost-commits.md)
- [An owner replaced the write receipt of a lost commit](replaced-receipt.md)
- [A commit after a torn record counted as lacking its schema](schema-before-torn-record.md)
- [Lost commits whose results are in a shared output](shared-output-loss.md)
- [A fence of a transaction that Kafka never completes](stuck-transaction.md)
- [A truncation deleted the evidence of a tear](truncated-tear.md)
- [A slow standby was wiped without end](truncation-passed-standby.md)
- [Results of lost commits were taken for another producer's](unattributed-results.md)
- [A tear of an older release went unnoticed](unindexed-tear.md)
- [An audit waited for changelog offsets that were lost](audit-beyond-changelog-end.md)
- [A failover gave snapshots of level 5 to workers of 0.4.0](failover-to-lower-level.md)
- [A stop of all workers skips the final audit](final-audit-of-a-handover.md)
- [Another application's forgotten producer halts every task](forgotten-foreign-producer.md)
- [A canary with the first handler delay stalled the job](handler-delay-canary.md)
- [A lost output index hides a tear](lost-index-hides-tear.md)
- [A partition without an anchor stopped every truncation](omitted-output-stops-truncation.md)
- [No client can hide a tear from readers](readers-of-a-torn-transaction.md)
- [The model missed a commit that an operator had repaired](repair-unknown-to-the-model.md)
- [An aborted first commit made every acquisition read the whole output](search-from-offset-zero.md)
- [A stage moved the keys of a store behind windows](stage-before-a-handlers-store.md)
- [A concurrent first start left the state flag cleared](state-flag-cleared-by-first-start.md)
- [A waiting region's history returned in a later recovery](superseded-context.md)
- [A tear before the first audit checkpoint](tear-before-first-checkpoint.md)
- [A truncated changelog explained every result](truncated-output-indexes.md)
- [The upgrade moved the keys of a merged stream](upgrade-moves-merged-keys.md)
- [A producer that the ACLs hide counted as another application's](hidden-transactional-ids.md)
- [A commit without results hid lost ones at feature level 3](level-3-audit.md)
- [A checkpoint recorded a deposed leader's end](stale-audit-anchor.md)

</details>
- [Three false halts of the search in shared outputs](false-halts-of-the-shared-search.md)
- [A former owner's checkpoint hid its successor's lost commit](checkpoint-of-a-former-owner.md)
- [Three searches that took deleted records for absent ones](deleted-evidence-of-a-first-start.md)

## Recovery commands

- [One procedure for all damage](recovery-planner.md)
- [An empty search is no proof](incomplete-evidence.md)
- [Ways on after the log is damaged](operator-recovery.md)
- [Input positions in a recovery](recovery-positions.md)
- [Five cases that no evidence decides](undecidable-cases.md)
- [A state carries its context](state-context.md)

<details><summary>Further entries</summary>

- [A second table's backlog needed `--skip-results`](backlog-of-second-table.md)
- [`move-input` missed a backlog in a stage's buffer](buffered-backlog.md)
- [`resume` skipped deleted input of an idle task](deleted-input-after-offset-0.md)
- [Recovered tasks were taken to have no state](first-seed-after-lost-topics.md)
- [An interrupted reseed on a mirror could not be repeated](interrupted-mirror-reseed.md)
- [The changelog and the control topic are both lost](lost-internal-topics.md)
- [`move-input` ignored results that were lost with the input](lost-results-with-lost-input.md)
- [A mirror of an output with append times was not rewound](mirror-append-time.md)
- [A mirror's results were not tied to the state](mirror-results-and-state.md)
- [A backup of 0.2.0 counted the payments of a mirror twice](mirror-without-fingerprint.md)
- [The former cluster's producer IDs halted a task on a mirror](producer-ids-on-a-mirror.md)
- [A restore into a new output failed only after its wrong results](provisional-results-of-a-restore.md)
- [A recovery's replay decided otherwise than the lost commits](recovery-replay-divergence.md)
- [Recovery took another application's results for its own](recovery-with-foreign-results.md)
- [A recovery command released its claim with an open transaction](released-claim-after-error.md)
- [Repin hid a commit that it could not decode](repin-after-lost-schema.md)
- [Repin forgot the hold and the stores' generations](repin-forgot-control-state.md)
- [`repin` halted undamaged tasks](repin-halted-undamaged-tasks.md)
- [`repin` timed out behind a foreign transaction](repin-with-open-output-transaction.md)
- [A reseed compared offsets of two deleted topics](reseed-across-topic-ids.md)
- [A reseed deleted the commits that a rewind needed](reseed-deleted-rewind-target.md)
- [Reseed accepted a disk behind the consumer group](reseed-from-older-disk.md)
- [A reseed replaced a later state with equal input positions](reseed-of-equal-progress.md)
- [A reseed skipped the disk of the current changelog](reseed-of-the-current-changelog.md)
- [A restart undid `recover unpin-windows`](restart-pinned-window.md)
- [Results of a former input blocked a recovery](results-of-former-input.md)
- [`recover` resumed an application that a restore had replaced](resume-of-replaced-application.md)
- [Retention deletes the only copy of lost commits](retention-after-fork.md)
- [A rewind used an offset of a deleted input](rewind-across-topic-ids.md)
- [A second mirror replayed payments that the state had](second-mirror-before-failover.md)
- [Set-aside moved the only usable copy](set-aside-of-last-copy.md)
- [`set-aside` moved the newest copy of a task without a halt](set-aside-without-a-halt.md)
- [A slow reseed could not finish](slow-reseed.md)
- [Recovery ignored where the results end](state-and-results-diverge.md)
- [`resume` repeated the results of a recreated input](state-before-recreated-input.md)
- [A truncation failed a command's read of the changelog](truncation-during-a-command.md)
- [A restore on a mirror did not check the old results](unchecked-results-on-a-mirror.md)
- [`verify` missed a commit whose marker was delayed](verify-delayed-marker.md)
- [A grown import topic had no recovery](grown-import-topic.md)
- [A changed store blocked every restore and failover](lost-definitions.md)
- [A lost control topic made a job read the input before its start](lost-start-position.md)
- [A recovery undid a confirmed erasure](recovered-erasures.md)
- [A replay across a removed input lost its records](replay-across-removal.md)
- [A reseed accepted another task count](reseed-task-count.md)
- [A restore shortened the window](shortened-window.md)
- [`verify` passed a task whose added partition had lost records](unread-added-partitions.md)
- [A changelog without snapshots dropped out of an application's history](recovered-lineage.md)
- [The plan for a differing replay named one of a task's partitions](replay-loss-of-a-grown-input.md)

</details>
- [A replay with another amount passed as exact](replay-with-another-amount.md)
- [Repeating a failover's replay lost its order](repeated-replay-of-a-failover.md)
- [Repeated recoveries gave wrong results, or had no way on](repeated-recoveries.md)
- [The restore of a task without a result needs an acceptance](restore-of-an-idle-task.md)
- [`reset` took the claim of an ended process for a paused worker](claim-of-an-ended-process.md)

## Imports, backups and cut-overs

- [Importing IDs and totals](import.md)
- [Export and cut-over](cutover.md)
- [Committed phases, and the cut-over below the command line](cutover-phases.md)
- [What a cut-over cannot observe](unobservable-cutover-facts.md)

<details><summary>Further entries</summary>

- [An abandoned application counted as a successor](abandoned-application-as-successor.md)
- [Aborted records of a deleted input make a current backup look outdated](aborted-records-of-a-deleted-input.md)
- [Dumps that alter IDs were imported (partly open)](altered-database-dumps.md)
- [IDs that a tool had altered were imported](altered-ids.md)
- [A restore of a backup of 0.2.0 repeated results or omitted imports](backup-without-application-id.md)
- [A candidate reset halted every task after a rollback](candidate-reset-rollback.md)
- [Concurrent imports of one file failed](concurrent-imports-of-one-file.md)
- [An import that Kafka lost twice](confirmed-imports.md)
- [A corrected opening count blocked a move to a mirror](count-lowered-by-import.md)
- [A failed import did not block the cut-over](cutover-after-failed-import.md)
- [A cut-over passed after a refused import](cutover-after-refused-import.md)
- [A cut-over passed after an import that had timed out](cutover-after-timed-out-import.md)
- [The reset of an unrelated application failed a cut-over](cutover-beside-reset.md)
- [A cut-over ignored a halted task](cutover-halted-task.md)
- [A cut-over that was repeated without its group omitted results](cutover-repeated-without-group.md)
- [A cut-over took a routine wait for a stall](cutover-routine-waits.md)
- [A cut-over that was repeated with another group lost results](cutover-with-corrected-group.md)
- [A recovery skipped the deleted records of a recreated import topic](deleted-imports-of-recreated-topic.md)
- [An export before the cut-over had position 0](export-before-cutover.md)
- [An export missed the last commit](export-missed-last-commit.md)
- [An export stated the partition count of a resized changelog](export-of-resized-changelog.md)
- [Imports into a resumed application timed out](fence-of-a-reset-successor.md)
- [`cutover --from-beginning` skipped deleted payments](from-beginning-after-retention.md)
- [A reset of the consumer group closed windows early](group-reset-closed-windows.md)
- [A damaged gzip member ended the file](gzip-members.md)
- [A take-over offset outlived its topic](handover-of-former-topic.md)
- [An import dropped IDs that only a former window had expired](import-after-a-longer-window.md)
- [The import check requested superseded totals](import-check-stale-totals.md)
- [A second snapshot counted replayed payments twice](import-during-replay.md)
- [A refused file blocked the cut-over permanently](import-of-an-omitted-file.md)
- [A file of the same name completed a failed import](import-of-equal-file-names.md)
- [An application imported its own backup](import-of-own-backup.md)
- [A recovery discarded an import that only a disk had](import-only-on-a-disk.md)
- [An import after a restore's cut-over overtook the replay](import-overtakes-replay.md)
- [A restore into another output omitted an earlier restore's imports](imports-of-a-successor.md)
- [Incomplete backups were exported and restored](incomplete-backup.md)
- [A fence could omit the IDs of an offline coordinator](incomplete-transaction-listing.md)
- [A broker's start failed the listing of transactions](listing-during-broker-start.md)
- [A killed import blocked the cut-over permanently](marker-of-a-killed-import.md)
- [Repeated migration commands did not finish](migration-reruns.md)
- [A mirror that ended before a takeover gave false duplicates](mirror-before-takeover.md)
- [A mirror's import offset was unchecked](mirror-import-offset.md)
- [A resized copy of the input was counted twice](old-backup-on-a-resized-copy.md)
- [`--accept-different-results` also accepted missing results](one-option-accepted-two-losses.md)
- [A backup replaced an opening balance of zero](opening-balance-of-zero.md)
- [A restore did not compare the output of a reset application](output-of-a-reset-application.md)
- [A restore passed with only some of the later imports](partly-repeated-imports.md)
- [A paused old instance passed the fence](paused-old-producer.md)
- [A new partition count replaced totals](repartition-replaced-totals.md)
- [A cut-over skipped the checks of the replay after an abandoned import](replay-after-abandoned-import.md)
- [A replay ran before the import that had advanced stream time](replay-before-import-time.md)
- [An import overtook payments that were copied to a new input](replay-of-copied-payments.md)
- [A reseed with some of the lost imports ended the refusal](reseed-with-some-lost-imports.md)
- [`reset` of a replaced application gave no cause](reset-of-fenced-group.md)
- [A reset took a paused worker for stopped](reset-of-paused-worker.md)
- [A reset under running workers](reset-while-running.md)
- [An outdated backup passed once its input was deleted](resize-with-deleted-input.md)
- [A move to a new input omitted payments of the old one](resize-with-unread-input.md)
- [A backup that was newer than Kafka's data lost results](restore-ahead-of-kafka.md)
- [A restore's comparison passed wrong states, and refused an exact one](restore-comparison-gaps.md)
- [A repeated import expired the backup's IDs before the replay](restore-import-expired-ids.md)
- [An import after a restore erased payments](restore-lost-opening-balances.md)
- [A backup could not be restored on a mirror](restore-on-a-mirror.md)
- [A restore used added output partitions](restore-output-partitions.md)
- [A paused worker wrote results after its application was restored](restore-paused-worker.md)
- [A restore repeated the results after the group's offsets](restore-repeated-last-results.md)
- [A restore's replay contradicted committed results](restore-replay-divergence.md)
- [A restore shortened a window that had grown since the backup](restore-shortened-window.md)
- [A restore advanced stream time](restore-stream-time.md)
- [A restore refused the group of the exported application](restore-trailing-group.md)
- [A restore repeated results in an output of two applications](restore-with-foreign-results.md)
- [A restore passed the checks whose evidence was missing](restore-without-evidence.md)
- [A restore left the exported application running](restore-without-fence.md)
- [A restore without a group dropped accepted payments](restore-without-group.md)
- [A resume repeated the results of a reset successor](resume-after-reset-successor.md)
- [A resume finished a cut-over](resume-finished-cutover.md)
- [A resumed import lost corrections](resumed-import-order.md)
- [A restore with the ID of a reset successor omitted its imports](reused-id-of-a-successor.md)
- [A resume lost an import that had reverted a total](reverted-total-of-a-reset-successor.md)
- [A rewind on a mirror discarded an import](rewind-lost-import.md)
- [A rewind removed an import that the mirror lacked](rewind-over-unmirrored-import.md)
- [A recovery discarded a second lost import](second-lost-import.md)
- [A second restore of one backup repeated results](second-restore.md)
- [Shards of two applications passed as one backup](shards-of-two-applications.md)
- [A lost topic let a replaced application run again](successor-after-lost-topic.md)
- [A takeover ran without its fence](takeover-without-fence.md)
- [An import succeeded without some rows](unapplied-import-rows.md)
- [A takeover began beside a producer that it had not fenced](unidentified-old-producer.md)
- [An unread handover started a recreated input](unread-handover-of-former-input.md)
- [A backup of 0.2.0 was restored into a shorter window](window-of-version-1-backup.md)
- [A cut-over refused a correct backup of a grown input](cutover-order-of-a-grown-input.md)
- [The restore of an export missed an import in a former import topic](export-of-another-import-topic.md)
- [An import failed behind a broker that still confirmed writes](import-behind-slow-broker.md)
- [A killed import could not be abandoned](import-stayed-open.md)
- [A move to a new input lost one expired payment](move-past-one-expired-payment.md)
- [Going back to a replaced application undid its successor's erasure](resume-after-reset.md)
- [The check of a former input ended silently](retired-input-check-ended.md)
- [A cut-over from an earlier export undid an erasure](erasure-after-an-export.md)
- [A move took an expired payment for a transaction marker](expired-payment-before-an-export.md)
- [An import of totals halted a task on a slow disk](import-of-totals-on-a-slow-disk.md)
- [The rule for `in_total` lost an opening balance](in-total-after-a-duplicate.md)
- [An import's refusal kept an erased merchant's name and total](refusal-named-erased-merchant.md)
- [A lost opening balance still counted twice](several-lost-balances.md)

</details>
- [The import of a backup failed on a long property](long-task-property-of-a-backup.md)
- [A restored application accepted the total of an erased merchant](erasure-before-an-export.md)
- [An export could count mirrored payments twice](export-before-mirrored-payments.md)
- [An old refusal failed a resumed import](old-refusal-of-a-resumed-import.md)
- [A cut-over dropped an unfinished erasure](unfinished-erasure-at-a-cutover.md)
- [After a lost import, a repeated result put an older total back](repeated-result-after-a-lost-import.md)
- [A cut-over waited for offsets that its input lacked](group-offset-beyond-the-input.md)
- [A payment's result counted as that of an import](results-taken-for-imports.md)

## Snapshots, growth and deployment

- [Snapshots: what counts, and what may be deleted](snapshots.md)
- [More input partitions without more tasks](input-growth.md)
- [Preflight, the chart and the autoscaling signal](deployment.md)
- [The definition records what the state means](definition-semantics.md)
- [An erasure has a position](erasure-position.md)
- [Which changelog of a store is this application's?](snapshot-lineage.md)

<details><summary>Further entries</summary>

- [Erasure](erasure.md)
- [Input formats](input-formats.md)
- [Dropping and migrating stores](job-changes.md)
- [Failover to a mirror](region-failover.md)
- [Start positions](start-positions.md)
- [The requests of a killed worker stayed in every commit](abandoned-erasure-requests.md)
- [An added time to live expired a whole store](added-time-to-live.md)
- [A changed Serde misread the stored bytes](changed-serde.md)
- [Another session gap silenced every existing key](changed-session-gap.md)
- [A merger made windows lose records](combining-switch.md)
- [Concurrent erasures share a batch](concurrent-erasures.md)
- [A cut S3 response counted as complete](cut-s3-response.md)
- [Erased data that stayed, and a tombstone that was not stored](erased-data-that-stayed.md)
- [An erasure among the results of a failover](erasure-after-failover.md)
- [An import and a check after an erasure](erasure-and-other-commands.md)
- [A large erasure is deleted in pages](erasure-in-pages.md)
- [A copy that moved away just after an erasure kept the entries](erasure-merge-of-a-moved-copy.md)
- [A directory store kept erased totals in an idle changelog](erasure-rewrite-with-a-directory-store.md)
- [An expired tail hid lost payments](expired-tail.md)
- [Checking `--mirror-first`](false-mirror-first.md)
- [A directory marker blocked a restore](foreign-object-below-erasures.md)
- [A restore selected another environment's snapshots](foreign-snapshots.md)
- [A restore applied another application's erasure](foreign-tombstone.md)
- [`attest get` answered from a snapshot that was not replayed](get-during-restore.md)
- [A repeated import counted twice after a failover](import-repeated-after-failover.md)
- [The snapshot after an import came late, or not at all](late-snapshot-after-import.md)
- [Broken pages in the distribution, and wrong alert rules](manual-and-alerts.md)
- [Mirrored group offsets halted the second region](mirrored-group-offsets.md)
- [An outdated replica of the store lost an import without a plan](outdated-store-replica.md)
- [An import failed with the refusal of another cluster](refusal-of-a-former-import-topic.md)
- [A restore held the input since its snapshot on the heap](restore-memory.md)
- [A restore waited for a day at a halted task](restore-waits-at-halt.md)
- [A restore misjudged whether the job has a stage](restored-stage.md)
- [A failover took another application's results into its state](shared-output-in-a-failover.md)
- [A shorter grace period lost the windows that feed others](shorter-grace-period.md)
- [A restore needed a worker that was refused](snapshot-as-evidence.md)
- [An added stage moved keys away from their state](stage-before-a-store.md)
- [Removals after which no task ran](stage-removal-waits.md)
- [A secret with a slash was logged](store-uri-secret.md)
- [A table on a topic that was already an input stayed empty](table-read-differently.md)
- [Payments without a timestamp got two results in a failover](untimed-payments-on-a-mirror.md)
- [A restore applied the erasure of a withdrawn takeover](withdrawn-erasure.md)
- [An erasure let an open transaction delay every input](erasure-behind-an-open-transaction.md)
- [An erasure of the region in between deleted later payments](erasure-between-failovers.md)
- [An erasure in the waiting region deleted later payments](erasure-in-a-waiting-region.md)
- [An erasure deleted a late payment in another topic](erasure-tails.md)
- [A recovery without a snapshot store undid an erasure silently](erasure-without-a-store.md)
- [A failover was refused after the rollback of an input](failover-after-rollback.md)
- [A failover after a longer window accepted a duplicate](longer-window-after-a-snapshot.md)
- [Preflight passed workers that were refused](preflight-checks.md)
- [A repeated failover paired results with the wrong records](repeated-failover-pairing.md)
- [A failover read an added input before its start position](start-position-intent.md)

</details>
- [Tasks adopted their files late in a region failover](deferred-adoption.md)
- [A restore after a failover of a grown input was refused](former-results-of-a-grown-input.md)
- [A failover after a drill started from an empty state](failover-from-an-empty-snapshot.md)
- [`attest check` took any order between a task's partitions](check-of-a-grown-input.md)

## Event time, stages and tables

- [A declared graph and logical time replace the depths](logical-time.md)
- [How promises and watermarks travel](watermark-transport.md)
- [A call may use only what its operator has declared](declared-uses.md)
- [Timers, windows and times to live](event-time.md)
- [The DSL](dsl.md)
- [A join used an earlier row after a compaction](compacted-rows.md)
- [Handler delays: closing windows later without migrating them](handler-delays.md)
- [Steps lost results when a new version changed their delays](switch-of-delays.md)

<details><summary>Further entries</summary>

- [Abandoned stage records returned after an idle rollback](abandoned-stage-buffer-of-idle-task.md)
- [Abandoned stage records returned](abandoned-stage-buffer.md)
- [Chained windows missed an idle task's values](chained-windows.md)
- [A dead letter had an internal header](dead-letter-source-header.md)
- [Depth 1 passed the timers and windows that feed it](depth-0-handlers.md)
- [A window's handler saw a time before its due time](depth-change-of-a-running-handler.md)
- [Guessed depths after an upgrade or a new version](depth-from-lookups.md)
- [The rollback of a stage changed the results of the other stages](drain-order.md)
- [The rollback of a stage timed out with skewed or constant timestamps](drain-timeout.md)
- [An independent source missed rows with its own timestamp](equal-timestamps-of-sources.md)
- [A table kept rows whose tombstones had expired](expired-tombstones.md)
- [A discarded record made its input's backlog late](filtered-outlier.md)
- [A source's timer read a stale declared table](handler-reads-declared-table.md)
- [Handlers saw the time of a later record](handler-time.md)
- [A held input stalled all stages](held-input-stalled-stages.md)
- [Timers on an idle partition](idle-timers.md)
- [Records were late between stages](late-records-between-stages.md)
- [An outage made repartitioned records late](late-repartitioned-records.md)
- [Timers of feature level 2 fired early at level 3](level-2-timer-depth.md)
- [A long first load of a table halted](long-first-table-load.md)
- [A delayed merged input counted as idle](merged-input-order.md)
- [Tables still kept deleted rows](more-missed-tombstones.md)
- [Scans, timers, windows, joins and repartitioning](other-jobs.md)
- [A priority input deadlocked with two independent sources](priority-source-deadlock.md)
- [A raised stage was separated from the readers of its store](raised-stage-and-shared-store.md)
- [A reload kept a deleted row that another topic also had](reload-of-several-topics.md)
- [The rollback of an unused stage waits for "unread records"](rollback-of-an-unused-stage.md)
- [The rollback of the only stage changed an unrelated join](rollback-of-the-only-stage.md)
- [`recover skip` refused a record of a buffered stage](skip-in-buffered-stage.md)
- [A buffered stage reordered one task's records](stage-buffer-ties.md)
- [The CPU time of an ordered stage](stage-cpu.md)
- [Records that pass one stage twice miss their windows](stage-cycle.md)
- [A new version changed the depth of a stage](stage-depth-change.md)
- [A stage sorted the records of one task](stage-emission-order.md)
- [Upgrading and removing ordered stages](stage-migration.md)
- [Uneven source tasks made records late behind a stage](stage-order.md)
- [The rollback of a repartition stage dropped its records](stage-rollback.md)
- [A stage with writers of two depths dropped records](stage-with-two-depths.md)
- [An input runs ahead of a stage that shares its store](store-shared-by-depths.md)
- [Calls read a reloaded table before it had all its rows](table-catch-up.md)
- [A table's depth depended on the lookups so far](table-depth.md)
- [A stage joined later rows in a job without expiry](table-join-behind-a-stage.md)
- [A table overtook the records behind a discarded outlier](table-overtakes-outlier.md)
- [A table's reload gave wrong joins](table-reload-position.md)
- [A stage did not wait for a declared table at depth 0](table-that-feeds-a-stage.md)
- [A table's rows of equal timestamp were visible too early](table-ties.md)
- [A timer's record made a window's result late](timer-before-window-result.md)
- [A merged source passed the stage records of its own transaction](transaction-across-depths.md)
- [A trial call dropped a record by an earlier stream time](trial-call-reads-stream-time.md)
- [A version without a buffered stage dropped the buffer](unread-stage-buffer.md)
- [An untimed source joined an expired row](untimed-read-of-expired-row.md)
- [An untimed stage did not wait for the same window of other tasks](untimed-stage-and-window-results.md)
- [Another input expired the entries of an untimed input](untimed-store-time.md)
- [A window's result had no fixed position in the next stage](window-results-in-a-stage.md)
- [An added stage dropped records of a stage with writers of two depths](writer-depths-after-added-stage.md)
- [Added tables and streams started at the task's time](added-operator-time.md)
- [The default maximum delay is 5 s](default-max-delay.md)
- [The maximum delay did not cover a task's other partitions](empty-partition-of-a-task.md)
- [An extractor did not set the time of a topic that the job writes](extractor-behind-a-topic.md)
- [A global join missed the row of the record's own timestamp](global-row-of-the-same-time.md)
- [The results of an inner join were late for the following windows](inner-join-results-late.md)
- [A partial aggregate above 1 MB halted its task](large-partial-aggregate.md)
- [`merge` discarded `sideOutputLateData`](late-output-before-merge.md)
- [A combiner wrote a key's late records to every partition](late-records-of-a-combiner.md)
- [`merge` of a source and a stage gave a key two states](merge-of-two-hashes.md)
- [A task with few keys accepted a moved key](moved-key-with-few-keys.md)
- [Wrong results of operators that have no fix yet](open-operator-bugs.md)
- [A canary that ordered the stages gave no results](ordering-canary.md)
- [A version that ordered a stage reordered a key's results](ordering-switch.md)
- [Window results were late behind a topic of the same job](roll-up-through-topic.md)
- [A rollback kept the time of a removed operator](rollback-stream-time.md)
- [The maximum delay did not cover other producers of a stage](shared-stage-topic.md)
- [A skipped session silenced its key](skipped-session.md)
- [Another producer's delayed record in a stage went unnoticed](delayed-record-of-another-producer.md)
- [A task's partitions made each other late behind an extractor](extracted-times-of-partitions.md)
- [A task closed windows before it had found an added partition](lead-of-an-added-partition.md)
- [A table join used a later row](row-of-a-timestamp.md)
- [A stage moved the keys of a store that no input declared](stage-before-an-undeclared-store.md)
- [Two accepted changes of a job gave wrong results](stage-formats-and-table-versions.md)
- [A store that moved across a remaining stage lost or repeated records](store-across-a-remaining-stage.md)
- [Swapping the sides of a join gave wrong pairs](swapped-join-sides.md)
- [Two wrong results of library jobs that no evidence decides](undecidable-library-results.md)
- [Unchanged windows began to combine at the upgrade](windows-combined-at-the-upgrade.md)

</details>
- [A table's reload deleted another processor's entries](reload-of-a-shared-store.md)
- [Removing the stage of an unkeyed input moved its keys](stage-of-an-unkeyed-input.md)
- [A worker of 0.4.0 ran a backlog at the floor of an empty partition](floor-of-an-empty-partition.md)
- [An added global table made a backlog late](global-table-of-two-operators.md)
- [A replaced row outlasted its erasure](history-of-an-erasable-table.md)
- [The partitioning of a topic that the job writes and reads](partitioning-of-a-written-topic.md)
- [The rows of an added table counted from the time of the deployment](row-time-of-an-added-table.md)
- [A roll-up lost results after a version that ended before its switch of delays](unfinished-switch-of-delays.md)
- [A graceful stop delayed a record whose call emitted two timestamps](call-across-the-stop-time.md)

## Queries

- [Queries](queries.md)

<details><summary>Further entries</summary>

- [`attest get` missed a merchant, or printed a part of its total](get-wrong-answers.md)
- [A hanging query or dry run blocked its thread](hanging-read.md)
- [HTTP clients could fill the heap, or block the liveness check](http-clients.md)
- [An HTTP 400 named an exception object](http-encoding-error.md)
- [Dropped idle peer connections failed queries](idle-peer-connections.md)
- [A failed query reported "null"](null-failure-message.md)
- [A query returned expired entries after a version added a stage](query-after-added-stage.md)
- [A query read a store at the wrong depth after a version raised a source](query-after-raised-source.md)
- [Queries missed the state of repartitioned keys](query-after-repartition.md)
- [A query answered during a recovery's replay](query-during-replay.md)
- [A query in Latin-1 was answered for another merchant](query-of-invalid-utf8.md)
- [A query's input offsets included buffered stage records](query-offsets-of-buffered-stage.md)
- [Concurrent queries stopped all processing](query-overload.md)
- [A query stopped workers, and a failed loop did not](query-stopped-workers.md)
- [A query missed live entries of a stage's store](query-time-behind-a-stage.md)
- [A query that scanned a slow disk was never abandoned](scan-not-abandoned.md)
- [`attest get` missed the totals of a grown changelog](get-after-changelog-growth.md)
- [A query could miss a result that its caller had read](query-missed-a-result.md)
- [A query function of over a second never succeeded](slow-query-function.md)

</details>

## Upgrades

- [Feature levels and the agreed definition](upgrades.md)
- [No tasks below feature level 3](old-releases.md)

<details><summary>Further entries</summary>

- [Absent workers stopped all tasks without a time limit](absent-majority.md)
- [An absence decided an irreversible change](absent-workers.md)
- [A deleted input of a rolled-back version halted the job](deleted-rolled-back-input.md)
- [At feature level 1, a restart changed results](level-1-attributes.md)
- [The rollback of an output's partitioning halted a healthy task](output-partitioning-rollback.md)
- [A recreated input was skipped at feature level 1](recreated-input-at-level-1.md)
- [A canary ended the rollback](canary-raised-the-level.md)
- [An outage let the canaries' partitioner take effect](canary-with-wrong-partitioner.md)
- [A restart during an upgrade forgot a correction of timestamps](correction-at-level-3.md)
- [A setting's start time halted tasks for good](setting-start-halted-tasks.md)

</details>

## Tests and their method

- [The simulation](simulation.md)
- [Generated damage and one oracle](generated-damage.md)
- [A reseeded state must prove that it is complete](state-coverage.md)
- [A sequential specification as the oracle of event time](event-time-oracle.md)
- [The load generator and the checker](checker.md)
- [An independent check of the promises](fault-tests.md)
- [The promise check of 0.4.0](promise-check.md)
- [Review of changed tests](changed-tests.md)
- [A generator for an application's whole life](life-generator.md)
- [A campaign of job versions](version-campaign.md)

<details><summary>Further entries</summary>

- [The backlog test exhausted its own heap](backlog-test-heap.md)
- [The chaos test forbade a documented halt](chaos-call-timeout.md)
- [`attest check` failed a correct output with `LogAppendTime`](check-of-append-time.md)
- [The churn test counted unreachable direct buffers](churn-test-direct-buffers.md)
- [A broker pause ended a transactional load](load-after-failed-transaction.md)
- [The manual contradicted itself](manual-contradictions.md)
- [The simulated operator did not repeat a command after a repair](operator-after-repair.md)
- [A closing proxy once gave no verdict](peer-proxy-listener.md)
- [Two suspected stalls that were not reproduced](quota-and-lost-marker-leads.md)
- [The testers' scripts for 0.2.0, run on 3f3cb590](reproduction-scripts.md)
- [The real commit sequence in the simulation](simulated-producer.md)
- [Three false positives of the simulation](simulation-false-positives.md)
- [Six mutations survived, and the epoch test ended early](surviving-mutations.md)
- [Tests that failed now and then](flaky-tests.md)
- [The tests on 8 cores](eight-cores.md)
- [Review of the tests that changed with the final check and the generators](review-of-changed-tests.md)
- [Five model testers on the first fixes](testers-of-the-first-fixes.md)

</details>
- [A check of clients' records after the work on stalls](record-check-at-scale.md)
- [Six model testers, and the last campaigns before 0.4.1](testers-of-the-release.md)

## Measurements

- [The full shape with 0.4.0](scale-of-0.4.md)
- [Where the time goes at the full shape](where-the-time-goes.md)
- [What separate machines showed](scale.md)
- [Measuring 0.2.0](cluster-runs.md)
- [Finishing the benchmark series](benchmark.md)
- [The first profile of the whole path, and how we benchmark](throughput.md)

<details><summary>Further entries</summary>

- [The first working version](first-working.md)
- [Figures of 0.2.0, 0.3.0 and early builds of 0.4.0](figures-before-0.4.md)
- [Figures of format version 1](format-1-figures.md)
- [Measuring format version 2](format-2-figures.md)
- [Benchmarking thousands of partitions on one worker](many-partitions.md)
- [What the fixes after 0.4.0 cost](cost-of-0.4.1.md)

</details>
- [The first load on new topics](first-load.md)
