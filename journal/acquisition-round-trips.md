# The round trips of an acquisition

**Problem.** At [the full shape](where-the-time-goes.md#the-last-table-with-state), a successor needed 728 ms from its start to its first commit. That is 20 R, where R is one replicated append, although the protocol has four in a row: claim with fence, barrier, records, commit request. [Earlier measurements](failover-steps.md) had delayed only the replication, so a request without a write was free there. On separate machines it takes r = 0.3 R.

## Method

[A rig](../experiments/acquisition-trace/README.md) delays every request as well, and logs it. R was 80 ms and r 21 ms: the full shape's ratio, at a pace that two cores can follow. Three workers had 13 tasks each, at 300 events/s with uneven merchants and no large state. Every run's results were checked.

## What the trace showed

| Step | Hidden cost | Change | Saves |
| --- | --- | --- | --- |
| Fence | Each description took two round trips. A comment said that the leader epoch's request adds none on the same connection, but a connection has one request in flight | The epoch has a second connection. The description counts if the epoch equals one that this broker reported before the call, usually in the standby's warm-up. Otherwise it is repeated | r for each of 2 to 6 descriptions |
| | An open transaction was searched for a commit marker, at all its leaders | No search if its producer epoch has grown since the first description in this leader epoch | r |
| Claim, barrier | An append that missed the linger of 3 ms could wait for the first one's replication, although a second connection was free | The request loop selects the connection when it sends | R, for the late tasks |
| Audit | Two confirmed lookups of leader epochs followed the barrier, and queued on one connection | The changelog's epoch is that of the barrier's batch. The outputs' lookup starts with the barrier | 3 to 4 r |
| | The changelog's tail was read after the task's thread had seen the barrier, in pages from 16 KiB up, on a connection that a broker closes when it is idle | One page of 256 KiB, requested when the barrier is acknowledged. The standby keeps the connection open | The early request: 7 ms in four pairs of faults. The others were not timed |
| First commit | **A correction of the output index.** A producer searched from offset 0 in a partition that it had not written, which is too distant after 262,144 records. Short tests never get there | It searches from the end that the audit has seen. A shared output still needs the correction | R |
| | After a fence of 600 ms, tasks no longer waited for each other. The first took the spare producer, and the others waited for a regular one and its registration | They wait if they began together | 3.5 R, for all but the first |
| Handover | The spare producer committed its empty transaction after 1 s, and the first commit then waited for the markers and registered again | 3 s | 1 to 2 requests in the simulation |
| | A claim's tombstone could wait for another one's replication | It overtakes claims and their tombstones, and nothing else | R, for the late tasks |

The savings are counts from traces; the changes were timed together, by step. No step changed its order, so the models are unchanged. Two arguments are new:

- **The epoch beside the description.** An election before the epoch's answer is noticed, as before. One after it was unnoticed before too. If the description is answered first, it lies between two equal epochs.
- **The barrier's epoch.** An election after the barrier loses a commit only together with the barrier, and the first commit's [gap check](lost-claim.md) then fails. The old lookup had the same window, one round trip later.

## Result

Three alternating runs of each build, with two kills and a SIGTERM each. Each fault gives the median of its tasks; the table has the median and the range of those, in ms. The new build also had unrelated changes, and still chose an append's connection at the call.

| Kill | Before | After | Floor of the present steps |
| --- | --- | --- | --- |
| Claim and fence | 276 (179 to 381) | 179 (79 to 323) | R + 2 r = 122 |
| Barrier | 89 (71 to 164) | 90 (82 to 104) | R = 80 |
| Until the verdict | 138 (101 to 214) | 47 (25 to 90) | r = 21 |
| Until the commit starts | 83 (18 to 162) | 41 (10 to 144) | Processing |
| First commit | 366 (324 to 415) | 238 (226 to 306) | 2 R + 2 r, and the leader's request to the coordinator: 232 |
| **Successor's start to first commit** | 927 (862 to 1,230): **11.5 R** | 660 (499 to 737): **8.1 R** (6.2 to 9.1) | 455: 5.7 R |
| Kill to visible result | 1,108 (1,033 to 1,750) | 834 (761 to 913) | |
| Longest wait | 1,746 (1,539 to 1,999) | 1,470 (1,271 to 1,620) | |
| The same for the worst task | 1,871 (1,722 to 2,304) | 1,670 (1,439 to 2,000) | |
| Longest wait in the 2 s before | 1,025 | 1,038 | |

With the connection chosen at the send, one further run had four kills: the first commit after 520 to 630 ms, and a longest wait of 1,403 to 1,519 ms for the worst task. Its one SIGTERM was worse than those below, with 690 and 1,419 ms: the commit of the median task started 240 ms after its input was processed.

| SIGTERM | Before | After |
| --- | --- | --- |
| Release to first commit | 830 (822 to 861) | 515 (426 to 555) |
| Longest wait | 1,488 (1,411 to 1,504) | 1,240 (1,104 to 1,261) |

**At the full shape,** one run with 5.9 GB a worker and R = 20 ms had eight kills. It lacked the early read of the tail and the choice of a connection at its send. The medians of 101 acquisitions, from their start, were: claim 64 ms, fence 91, barrier 125, verdict 175, input processed 225, commit 329 (p90 648). That is half of the earlier 728 ms, but on faster brokers, so it is still **16 R, and misses the target of 12**. The rig shows about 6 R of requests. The rest is presumably the successors' busy cores and the slowest replicas: workers were 22% idle during a rebalance, and R had a p99 of 190 ms. That was not traced.

**Cost.** One more connection to each coordinator that a worker may fence, and one fetch every two minutes for each standby.

**Tests.** `AcquisitionRoundTripTest` counts the serial requests in virtual time; it fails with the correction, and with the spare's old timeout. The simulated log has no connections, so `UnreplicatedCoordinatorIT` checks the fence's requests, and `AppendQueueIT` the order of appends. 800 seeds with damage to the changelog, the outputs and the transaction log passed with the barrier's epoch.

## What stands in the way

**The steady wait.** A kill now adds about 5.5 R to it, and a handover 3 R. With input for every task in every commit, a period took 240 ms: records 113, commit request 75, epoch lookup 21, fetch and processing 35. A producer is busy for 411 ms, so two of them allow 205 ms. Overlapping the lookup and the fetch would thus shorten the mean wait by at most 18 ms, and [the queue model](coordinator-balance.md#options) expects nothing from it at the full shape. It was not built.

| Not built | Gain | Why not |
| --- | --- | --- |
| The loser of the race for the abort sends no probe, if it has seen the state change within one leader epoch | R + r, when a commit was completing at the kill. That is most of the fence's range above | `fence.pml` [holds](../experiments/acquisition-trace/fence-without-probe.patch) only without unnoticed elections (2.8 million states), and fails with one. A broker publishes a leader epoch before its coordinator reloads, so one can be unnoticed. A marker with that coordinator epoch would rule it out, but that is a new assumption about Kafka for 2% of the stall |
| The barrier during that probe | The same | If the abort is then lost, the barrier stands between two opposite markers, and hides the second from the tear check |
| The barrier together with the claim | None: the probe takes as long as the claim | |
| The gap check as a long poll during the append | r | It would hold the connection of all tasks' audit reads |
| A rehearsal of the fence's writes | 5 to 20 ms, once | Its first use links about 20 lambdas |

A task that is ready more than 100 ms after the first one still misses the spare producer's transaction, and waits 3 to 5 R longer.

## Wrong guesses

- That the order of the steps had to change. All the gain was in requests that the protocol does not name.
- That the caller could tell which connection is free. With two versions of that rule, traces still showed claims or barriers waiting beside a free connection.
- That the rig could run at the full shape's R of 35 ms. Its two cores were then saturated, and R was 70 ms anyway.
