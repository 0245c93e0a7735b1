# Stalls of the Kafka clients, and the test that finds them

## Problem

The simulation replaces `log.kafka`, and directed tests found four endless stalls in it.

| Trigger | Cause | Change |
| --- | --- | --- |
| The wall clock steps back | Kafka's network classes and our timers read it | One monotonic `Time`. The admin client cannot take one, so workers no longer use it |
| A leader is cut off from the controller | It answers with empty fetches and old metadata, so nothing asked for a refresh | The broker list is probed every 2 s at three brokers in turn. An idle cursor refreshes the leaders every 5 s, or every 10 ms per partition of its fetcher's topics: with 5 s at 2,048 partitions, metadata requests were 4% of a broker's profile |
| Brokers exchange addresses | Kafka's client knows a connection by its broker ID alone | A connection whose address is outdated, or that gets routing errors for a second, is reopened |
| Authentication fails briefly | It was fatal for all cursors | It is a failed connection, except for requests before a first answer |

A short `metadata.max.age.ms` was the simpler option for the second row. It would describe 2,048 partitions for each of
about seven clients per worker, also under load. A probe names no topic.

## The test

| Option | Consequence |
| --- | --- |
| A simulated broker behind Kafka's selector | Deterministic, but tests our own idea of transactions |
| A proxy in front of three real brokers | An election takes seconds, and seeds cannot share a cluster |
| **Three virtual brokers in front of a real one** | Real logs and transactions, instant elections, ten seeds at once. Threads are not deterministic |

The previous release fails four of its ten faults: failed authentication, exchanged addresses, a deposed broker and outdated
name resolution.

The first 60 seeds had one failure: no stall was reported for a silent broker. The virtual broker omitted idle partitions
that it did not lead from session responses, which a real one never does. That was corrected, although 140 directed runs
had not reproduced the failure. Taking it for a defect of the test alone was a wrong guess.

Of the next 150 seeds, 7 stalled, all on the same pair of faults. A connection reaches the wrong broker through an outdated
name, an election makes that broker the right one by chance, and it is then deposed. No error ever appears. Now, 3 s after
any broker leaves the list, each connection is reopened once if it returns an empty fetch or offsets. Reopening all at once
would put handshakes into the failover and into commits.

Seeds 120 to 249, which include those 7, then passed. Time until every operation had succeeded twice, in the first 60 seeds
(ten at once on 32 shared cores):

| Fault | Median, s | Maximum, s |
| --- | --- | --- |
| Transient error codes | 0.2 | 0.7 |
| Failed authentication | 0.4 | 1.1 |
| Dead broker, from the election | 0.4 | 2.0 |
| New addresses | 0.5 | 1.1 |
| Throttling | 0.8 | 2.2 |
| Deposed broker | 1.0 | 4.0 |
| Unreachable broker, from its return | 1.8 | 2.6 |
| Lost messages | 2.1 | 3.0 |
| Outdated name resolution | 2.2 | 3.5 |
