# Brokers that had lost their controller were believed

**Found by** a model tester, who cut brokers off from the controller while clients still reached them.
- With five of seven, tasks stalled without a cause, and halted with "Offset 3 is not in the log" on an intact log.
- With one of three, 12 of 30 commands failed or were wrong: `status` listed ended processes as live workers.
- Once in 22 runs, a task stayed at `COMMIT_PENDING` for over 52 s.

**Causes.**
1. Only two offset lookups had their leader [confirmed by its replicas](deposed-leaders.md). The others, and every fetch, took a deposed leader's word. `recover`, `verify` and `export` plan with these offsets, and `reset` asks the status whether workers run. An acquisition could also miss an election of its changelog, and so skip the search for lost commits.
2. A client asked the same three brokers for metadata as long as they answered.
3. A deposed transaction coordinator cannot replicate the completion of a commit. It answers every later `AddPartitionsToTxn` at once with `CONCURRENT_TRANSACTIONS`, the one error after which a writer kept its coordinator, until `delivery.timeout.ms`. This cause is inferred: the stall's logs do not name the broker. A marker that waits at a deposed leader gives the same error, but the coordinator's request ends after 30 s.

**Fix.**
- Every lookup of offsets, timestamps, leader epochs and producers is confirmed. The two exceptions have `Reported` in their names, and serve probes, lags and reads between two confirmed epochs. A follower that knows a later epoch names the successor, so the lookup continues there without new metadata.
- Imports, exports, cut-overs and an operator's dead letter took their offsets from Kafka's own clients. They now use these lookups.
- A cursor reports a lost position only from a confirmed leader. One without records has its leader confirmed periodically, and a command's cursor before its first fetch.
- A client that keeps demanding metadata replaces its sources one by one.
- A writer looks its coordinator up again every 2 s while it gets that error.

| Option | Verdict |
| --- | --- |
| Rotate over all brokers all the time | A connection from each client to each broker, or a handshake every 2 s for each of 10,000 clients |
| Open cursors with the confirmed leader epoch | Each of dozens of callers has to do so, and a stalled cursor is not found |
| Confirm before a worker's first fetch too | Two round trips in every takeover. A worker reads up to a barrier or a confirmed offset anyway |

**Not confirmed.** Topic descriptions come from any broker, and group offsets from the broker that claims to coordinate the group. A stale one misses a topic that was created, grown or reconfigured during its cut. Workers check partition counts with every broker; commands do not.

**Tests.** `StaleBrokerIT` runs the real clients against a virtual cluster whose metadata is all stale; the simulation replaces those clients, so it cannot show this. Also `ResponseHandlerTest` and `SourceRotationTest`.

**Cost.** A confirmed lookup has one more round trip, and a small request to each replica, which concurrent lookups share. An idle cursor sends these once per refresh of its metadata. A command fails after 30 s if too few replicas of a partition answer. An outage of ten minutes opens about 14 more connections for each client.

**In the simulation.** `StaleMetadataTest` adds a broker that answers from a view of up to 15 s ago: topic descriptions, the group's offsets, the offset lookups that no replica confirms, and fetches at its former end. It is no ordinary fault of the campaigns, because one more of those would change every seed's scenario.

Of its first 2,100 runs, 19 failed. Eleven were [a hidden partition](stale-partition-count.md). Three halted with "lost commits" in a shared output, because a deposed leader's end had gone into an audit's checkpoint; an audit now ends only if that end is above the results that it has read. Five reported a silent stall, because the model kept a cursor at the deposed leader for the whole view. The real reader looks again after 5 s, and now the model does too. It remains harsher than the real client, which sends no lookup to a leader whose successor it has had confirmed.

A model reviewer noted that 5 s is the real reader's best case: it can be twice as long, and is 20 s for 2,048 partitions, unless the broker list shows the change first. No stall is reported meanwhile, so those five failures are an open bug (`MissingEvidenceTest.inputBehindADeposedLeaderDoesNotWaitSilently`).
