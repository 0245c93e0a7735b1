# A fence counts only after an acknowledged write

## Problem

With a paused in-sync follower of `__transaction_state` and two coordinator changes, a replaced worker committed: 25
results for 20 inputs. A new coordinator loads its log up to the end, not up to the high watermark (KAFKA-21349). It
described a `PrepareAbort` that the paused follower lacked, the fence trusted it, and that follower was elected next.

## Audit

From the source of 4.2.2. A coordinator's memory changes only after a replication, or when it loads.

| Answer | Is it a write? | Now |
| --- | --- | --- |
| Described `PrepareAbort` or `CompleteAbort` | No | Probe, then describe again |
| `EndTxn(abort)` succeeds | **Not always**: in `CompleteAbort` it is a retry, answered from memory | Describe again. `PrepareAbort` shows a write, because a retry is refused in that state. Otherwise probe |
| A repeated `EndTxn(commit)` succeeds | **Not always**, for the same reason | Probe, then repeat it again |
| Unknown ID, or `Empty`: `InitProducerId` succeeds | Always | Kept, but `Empty` at epoch 0 is aborted instead |
| The outcome for a marker repair | No | Probe, and require the same description again |
| `describeProducers` | No | Only selects candidates. The marker has the transaction's epoch and a durable outcome, so a needless one is harmless |
| Last stable offset | At most the high watermark | Unchanged: a stale value only prolongs the wait |
| A repeated `AddPartitionsToTxn` succeeds | Not always | Unchanged: the leader adds its partition again before the first write |

The repeated commit was a second wrong answer, reproduced on real brokers. The session would apply a commit that can
still be lost, and would learn the very epoch that a later abort creates, so that abort would not fence it.

Initializing an `Empty` ID had two faults. Twelve workers did it in turn, and a session that committed between the
description and the request lost its outcome.

## Options

| Option | Result |
| --- | --- |
| Abort the aborted ID again | The outcome table then reads the abort as a commit |
| `InitProducerId` on the session's ID | Needs no assumption, but waits for the markers, serves workers in turn and erases the outcome |
| `InitProducerId` with the expected epoch | Unsafe: after exactly one commit it counts as a retry and raises nothing |
| One sibling ID for all workers | They wait for each other: one replication each |
| Compare the leader epoch of `__transaction_state` | Needs an ACL that workers need not have, and the coordinator follows that epoch asynchronously |
| Probe at the same time as the abort | One replication for all, but a single unnoticed election between probe and description breaks it |
| **A new sibling ID for each worker, between two descriptions by the same broker** | Chosen |

The probe's ID is the session's ID, a random part, and seven characters that restore the hash code. So it has the same
partition for any partition count.

The first plan was "write, then describe again". `fence.pml` fails for it (`IGNORE_COORDINATOR_CHANGE`): the first abort
is lost before the probe, and another worker's abort is loaded after it. So any failed request or change of broker
voids the attempt. No response names the coordinator's epoch, so a broker that is elected again between two requests goes
unnoticed. The model holds with one such election and fails with two, one on each side of the write; the guarantees say
so.

## Cost

Three 4.2.2 brokers on loopback without fsync, on a shared 32-core machine at a load average of 25. Time until the
slowest worker is done. Each figure is a median of 11 fences, and each range covers four alternating runs. One plain
replicated append took 5 to 9 ms, and a lookup with a description 3 ms. The serial appends follow from the protocol;
the records in `__transaction_state` were counted.

| State | Workers | Old, ms | New, ms | Serial appends, old → new | Records, old → new |
| --- | --- | --- | --- | --- | --- |
| `Ongoing` | 1 | 6.8–9.4 | 8.8–10.0 | 1 → 1 | 2 → 2 |
| `Ongoing` | 12 | 7.0–16.2 | 14.6–20.4 | 1 → 2 | 2 → 13 |
| `CompleteCommit` | 1 | 6.8–12.3 | 8.4–9.3 | 1 → 1 | 2 → 2 |
| `CompleteCommit` | 12 | 6.9–11.1 | 12.3–21.8 | 1 → 2 | 2 → 13 |
| `CompleteAbort` | 1 | 2.9–3.2 | 8.0–10.6 | 0 → 1 | 0 → 1 |
| `CompleteAbort` | 12 | 3.0–3.6 | 8.8–14.2 | 0 → 1 | 0 → 12 |
| `Empty` | 1 | 8.1–11.5 | 8.9–10.2 | 1 → 1 | 1 → 2 |
| `Empty` | 12 | 399–797 | 15.8–22.7 | 12 → 2 | 12 → 13 |

In a usual failover the coordinator alone fences, so the safe fence adds one round trip and no append. Workers that lose
the race for the abort add one append. Concurrent fences of different IDs use separate connections, because a broker
serves one request of a connection at a time; that gain was not timed, nor was a whole failover.

## The last epoch

Kafka 4.2.2 does not log the next producer ID. If the coordinator loads a commit of epoch 32,766, the ID stays at 32,767,
where every abort overflows. The fence discarded that error and polled for ever.

Sessions now stop at epoch 32,000 on every broker. An ID that is already at 32,767 is initialized again, which replaces
its producer ID. That fails too while a transaction is open, as does Kafka's own timeout, so the fence first aborts it
with a request of transaction version 1, which keeps the epoch.

## Tests

Stopping brokers is not needed. A proxy drops one follower's fetches, and preferred elections move the coordinator, so
the test takes seconds. The simulation runs the production `SessionFencer`, and seed 175 caught the removal of the rule.
Random elections never caught the accepted retry, because clients noticed each of them; it needed a directed test in which
the same broker loads again.

## Two elections

More rounds of probe and description only raise the number of elections that defeat them. The leader epoch, rejected above, now
precedes each description on the same connection, which was meant to add no round trip, [but did](acquisition-round-trips.md). That the coordinator follows it late does no harm: its
log loses the described record only while the broker is a follower, and that takes a new epoch. Without the ACL, a fence
initializes the ID, and a repeated commit ends its session. An initialization erases the outcome that a skipped marker needs, so
brokers that skip markers are refused without the ACL. `fence.pml` was not changed; this is its case of no unnoticed election.
