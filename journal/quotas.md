# Transactions under a producer quota

## Problem

With `producer_byte_rate=50000` and a backlog, a transaction of one full write buffer outlasted its timeout. The next
session staged the same amount, and its error named only a producer epoch.

A broker accepts the request that exceeds a quota, and then mutes the connection until the average rate fits again. By
its formula, one request of 8 MB at that rate mutes it for about 150 s.

## Design

| Step | Reason |
| --- | --- |
| A session's requests start at 1 MB, and grow to four times the largest unthrottled one | The client learns of a quota only after it has exceeded it |
| A transaction fails at once if the throttled rate cannot finish it in time | Its remaining bytes would use the quota and be aborted |
| The next size is the last one, scaled to a throttle of 250 ms | Halving from 16 MB would take about eight failures |
| The size grows by an eighth per commit | An idle quota permits a burst of ten seconds, which doubling would overshoot by as much again |
| A large transaction that fails without a throttle halves the size | A slow network has the same effect as a quota |
| A transaction begins only after its predecessor's throttle | The wait would count towards its timeout |
| While throttled, the commit request uses a second connection | It carries no records, but would wait behind the muted connection |

A slow start of the transaction size was rejected without a measurement: it would split the first commit after a
failover into several.

## Result

One worker, one broker, 16 partitions, a backlog of 400,000 payments and 50 KB/s, from 30 s to 180 s after the start, one
run: 65,458 results, 7.1 MB written (95% of the quota), and no session ended. The steps were not measured separately,
nor were several workers that share one quota.

## Naming a quota, and consumer quotas

Heartbeats cannot report the quota that holds them back. `attest status` therefore sends a produce request without records if an
owner is silent, and reads its throttle time. A worker logs each long throttle of an append, also before it has joined.

A throttled fetch is emptied and not charged, so large fetches can lose to small ones. That is the likely reason why one task got nothing for 74 s. After a throttle,
fetches now start again at 4 KB. The effect was not measured.
