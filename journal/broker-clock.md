# Whose clock judges a timestamp

## Problem

A timestamp more than an hour ahead must not advance stream time. The limit came from the worker's clock. With a first
owner 2 hours slow, no timestamp counted, all IDs were stamped 0, and the next owner accepted 1,000 of 1,000 retries. With
one 8 days fast, one future record expired the week. IDs were also stamped 0 by a record without a timestamp on a new
partition, and by an `UNTIMED` input before the first timed record: 151,217 of 2 million duplicates passed in
`PageViewCounts`. The tests missed all of this because their timestamps started at 0, where a stamp of 0 is right.

The same search found two more uses of the worker's clock: the limit on an output's timestamp, and the timestamp of a result
whose input has none.

## The source

| Option | Verdict |
| --- | --- |
| Append times of beacons that the worker reads anyway | No write, but nothing says how old one is, and it is one broker's word |
| A reading plus the monotonic time since | A suspended machine or a wrong rate makes it wrong without limit |
| `DescribeQuorum`, or a transaction's start time | Need other ACLs, and give one machine's clock |
| A new topic with a partition on each broker | Clean, but every existing application would need it created and pinned |
| Append an empty record to the heartbeat topic, or to changelog partitions (chosen) | These topics have had `LogAppendTime` from the start, and version 1 skips such a record |

A reading is never extrapolated. The two decisions are not symmetric. Time only advances, so a reading of any age proves a
timestamp *valid*, and ordinary records cost one append per worker in ten minutes. To call one *invalid*, and to stamp its
ID, the task needs a reading that began after the record was fetched. Offsets decide that, not clocks: a request covers all
records below the end offset known at its start. The price is one append per fetch that has an invalid timestamp, shared by
the worker's tasks.

The heartbeat leader is believed if it is within 2 s of what the worker expects. Otherwise up to three leaders are asked,
and two that agree decide. Always asking three would fill changelogs, which are kept for a week, whenever one producer has
a bad clock. Left open: a worker and the heartbeat leader that are wrong by the same amount, and applications whose
partitions have fewer than three leaders, where the worker breaks a tie or a single broker decides. A single one that was 8 days
fast let 1,000 of 1,000 retries pass, so beyond a day of disagreement only the earlier time counts as passed, and later records wait.
A lower limit would stop small applications whose worker has the wrong time zone. It has since been [lowered to an hour](fast-broker-clock.md).

## Stamps of an untimed input

| Option | Verdict |
| --- | --- |
| The later of stream time and the record's timestamp | The first guess. It fixes the start, but after a backlog or an outage, repartitioned records move stream time hours ahead between an ID and its retry |
| The brokers' clock | The same failure after an outage, and nothing expires during a replay of history |
| A task-wide minimum over the untimed inputs | An idle input would stop all expiry |
| The store gets its own time, advanced by the records that use it (chosen) | One task attribute per such store. At feature level 1 it is not stored, so a new owner falls back to the first option until the input's next write |

## Brokers that lead nothing of the application

An abort of an empty transaction stores the coordinator's time as its start time, and needs no further ACL. So any broker with a
partition of `__transaction_state` can be asked, in three requests. A worker's first reading now always compares three brokers,
and later ones are expected from its monotonic clock. A worker and a leader that are wrong together are thus outvoted too. If one
broker also coordinates all transactions, the limit of disagreement is the contract's hour.
