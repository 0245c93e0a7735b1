# Requests that grew with workers times brokers

**Found by** the run with [1,000 workers](where-the-time-goes.md#1000-workers-again), which never became steady: 90 lookups (`ListOffsets` and `Metadata`) for each transaction. A model tester counted the senders on one machine.

## Counts

A proxy counted the requests of three workers with 12 tasks for 15 s. Three brokers hold all partitions. Each cell is one run: lookups / transactions. The transactions vary between runs with the coordinators' brokers.

| Brokers | Delay of each response | Before (4116bb64) | Now |
| --- | --- | --- | --- |
| 3 | None | 667 / 451 | 500 / 450 |
| 3 | One at 700 ms | 2,366 / 46 | 212 / 101 |
| 3 | Two at 700 ms | Not run | 177 / 28 |
| 3 | All at 700 ms | 922 / 14 | 140 / 16, and 45 / 15 between the audit's rounds |
| 9 | None | 669 / 451 | 573 / 451 |
| 9 | One at 700 ms | 3,137 / 91 | 271 / 155 |
| 9 | One without partitions at 700 ms | 2,591 / 450 | 490 / 450 |
| 9 | All at 700 ms | 1,794 / 16 | 127 / 15 |
| 3 before, 9 now | One at 4 s | 2,250 / 0 | 114 / 6; with three brokers 278 / 152 |

Slow brokers now get fewer lookups than healthy ones: 3 a second from each worker instead of 11. **The target of four for each transaction is missed while most brokers are slow,** with 6 to 9, and with 19 when one broker at 4 s stalls every worker. The transactions then fall by 94% or more, while the periodic checks keep their rate.

One lookup for each transaction is the commit's own check of its coordinator's epoch. The tester's case, with one slow broker, went from 7.6 and 12.7 lookups for each transaction with 3 and 12 brokers to 1.7 and 1.6.

## Causes and changes

The figures are requests in 15 s. The first four changes were measured together, and told apart by their senders.

| Sender | Before | Now |
| --- | --- | --- |
| `BrokerProbe` of a worker with a stall or a late response | Asked every broker, with two or three requests, and described all topics. One slow broker without partitions: 1,958 | Asks only a broker for which its own requests are overdue, with one request, and one other for comparison: 43 with the periodic checks |
| The witnesses of up to 64 stalled tasks | Asked every broker ten times a second | The coordinator names the brokers. A witness asks those that the owner misses, and the task's leaders only after an answer. A broker that has failed for the witness too is asked every 5 s |
| Each of seven clients, while any response was 500 ms late | Read the broker list every 100 ms. Three slow brokers: 861 | The clients share one probe. A wait within twice the broker's recent latency causes none: 42, of which 18 belong to commits |
| The same, periodically | Every 2 s for each client | Every 2 s for the process, and up to 8 s while all brokers are slow |
| The lag of a copy without a recent commit | Two lookups every 2 s | Every 10 s while a broker is late. A standby waits twice as long as the last commit took |
| `IsolationDetector` | Three confirmed lookups of four requests after 100 ms of silence | One request each. A slow broker's response is not due before its usual time |
| A call behind a busy connection | Looked its coordinator up every 200 ms: 197 | Only while that broker is overdue |
| The input of a thread with a slow commit | A slow broker ends the deferral, so each other broker got 40 fetches a second: 742 | A quarter of the commit's age apart, up to 100 ms: 302 |
| The check of the brokers' versions, every 30 s | Every broker | Eight in turn, and each new, silent or outdated one |
| The audit's count of coordinator elections | Every broker | The replicas of `__transaction_state` |

`BrokerLatencies` is the common source: each connection reports its waits and response times, without the time in which the process was paused. [Timeouts](timeouts-of-a-new-client.md) follow it too.

## A real cut is not found later

The owner of a partition was cut off from its leader six times, with both builds at once on the same three cores. The longest waits were 1.8 to 4.3 s before (median 2.9) and 1.5 to 4.4 s after (median 2.3). A witness no longer describes the topics first.

**Costs.**
- A broker that has been slow counts as silent only after twice that latency, for at least 5 s. A probe of the slowest broker every 5 s covers a cut in that time.
- A path that delays only one worker by 0.6 to about 1 s is reported too briefly to move a task. This is derived, and not measured.
- The probes of the broker list slow down to a fortieth of the silence: 225 ms when the controller removes a dead broker after 9 s.
- With 66 brokers, one worker notices an upgraded broker after up to four minutes. Each worker has its own order.

## Options not taken

| Option | Why not |
| --- | --- |
| Name no witness for a broker that most workers miss | With 66 brokers, a twentieth of the workers use each one. And a witness must have seen the failure, or it calls the restarted broker reachable before the owner has reconnected |
| Passive evidence alone | A write that waits for a follower looks like a cut. An answered probe tells them apart |
| `ApiVersions` as the probe | A broker that is still starting, or another one at its address, would answer |
| Keep a slow broker "unreachable" between probes | No task returns to a worker that misses a broker, so one slow broker would stop all balancing |

**Wrong guess:** that an owner's lag lookups can follow its commits too. Its lag is the evidence by which a slow worker loses tasks, and `UndetectedSlowWorkerTest` failed.

## What still grows

| Term | Size at 1,000 workers and 66 brokers | What stands in the way |
| --- | --- | --- |
| The audit asks every replica of `__transaction_state` for its leader epochs, at least twice in each round of 30 s | Computed: 4 or more lookups a second for each worker. That is under one for each transaction when healthy, but three at the overload's 1.5 transactions a second. It probably explains most of the 2.2 measured with 160 workers | Any broker can be a new coordinator. Counting only the partitions of the unaudited sessions needs a change of `models/decision.pml`. `ElectionLookupIT` shows it as a known bug |
| A `Metadata` response lists every broker | The commit client received 77 KB/s with 160 workers | It is the commit's epoch lookup |
| Each worker reads the whole control topic | Two leader heartbeats a second, and about 10,000 records in a cold start | [Measured](control-traffic.md) at 1.7 KB/s for each worker, and left |

Heartbeats share a fixed rate and have three readers, and a worker watches three peers, so neither grows with the square of the workers.

**Tests.** `UnreachableBrokerTest`, `UnreachableBrokerIT`, `SlowBrokerIT#responsesThatAreAsSlowAsBeforeCauseNoProbes`, `BrokerLatenciesTest`, `SharedBrokerListTest`, `BrokerVersionsTest`, `FetchPolicyTest`.
