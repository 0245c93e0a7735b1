# Settings and structure of the Kafka clients

Figures come from a shared 32-core machine at a load average of 50 to 120, so they compare options and no more.

## Appends are never retried

A claim must be in the log at most once. An idempotent producer does not promise that: after a delivery timeout it raises
its epoch and numbers its batches again. An append is therefore sent once, and the runtime tries again under a new key.
Each topic has its own connections, since a broker answers one connection in order, and a barrier that waits for a dead
follower would delay the heartbeats behind it.

## A silent broker

A killed broker resets its connections; a paused or unpowered one says nothing. Time from the leader election until an
operation succeeds again, with one of four brokers failing and a 2 s request timeout:

| Operation | Killed, ms | Paused, ms |
| --- | --- | --- |
| Commit through `KafkaProducer` | 270–350 | 810–3,300 |
| Commit through our writer | 160–350 | 170–1,040 |
| Read | 160–360 | 840–1,470 |
| Append | 160–340 | 840–1,470, and 2,950–3,180 in 3 of 17 runs |
| Offset lookup, first version | 260–290 | mostly none within the 7 s observed |
| Offset lookup, now | 140–500 | 90–1,130 |

- The admin client ignored `request.timeout.ms`: its thread checks that timeout only when something wakes it, so one
  request waited 30 s. Waking it with a cheap request was the wrong fix, because it then reconnected to the same broker
  from stale metadata. `metadata.max.age.ms=500` does both.
- Some commits stalled for the whole pause, whatever the client did. The coordinator had sent a marker to the paused
  broker, and waits for the *broker's* `request.timeout.ms`, 30 s by default. The local cluster sets 3 s.
- A fault run on separate machines showed four stalls of 30 to 46 s. With three workers and each broker paused for 18 s,
  the longest wait was 19.3–19.8 s while the load generator and checker had default timeouts. With short ones it was
  4.2–4.3 s, or 6.3–7.3 s if the broker was also the active controller. So the measuring clients were at least one
  cause. 30 to 45 s is also how long a follower that still reaches the controller stays in sync by default; the local
  cluster shortens that too, but the case was not reproduced. `controller.socket.timeout.ms=3000` changed nothing here.
- A timeout of 1 s would meet a one-second target for reads and appends. It was not taken: the consumer cannot lengthen
  its timeout, so a fetch that always takes longer would never complete.

## One request loop, and a probe of the broker list

The table above is from Kafka's own clients. Each waits out a request timeout on a silent broker, and has one metadata
request in flight, which can go to that same broker. Appends, offset lookups, fences and checks now share the writer's
connection class, in `RequestLoop`. After 500 ms without an expected response it asks for the broker list every 100 ms,
from one more broker each time none answers. That request names no topics, so it is as cheap at 2,048 partitions as at
one. When a broker leaves the list, its requests fail and the leaders are loaded again.

Time from the election until the operation succeeds again, in ms. Both builds ran against the same faults: four kills and
four pauses of one of three brokers, never the active controller, under light load.

| Operation | Killed, before | Killed, now | Paused, before | Paused, now |
| --- | --- | --- | --- | --- |
| Append | 73–426 | 30–96 | 1,087–1,460 | 84–182 |
| Read | 109–449 | 81–98 | 1,096–1,494 | 111–186 |
| Offset lookup | 166–460 | 61–118 | 186–528 | 53–91 |
| Commit | 73–649 | 123–188 | 112–1,966 | 593–2,695 |

- A commit after a kill first took up to 650 ms here too: the writer waited 500 ms for a connection that had been refused.
- One kill in three delayed appends and lookups by 1.1 s. That fits `replica.fetch.backoff.ms`, 1 s by default, for a
  follower that asks the new leader too early; at 50 ms it did not recur in eight kills. `replica.fetch.wait.max.ms=100`
  changed nothing.
- A commit after a pause did not improve. The likely wait is between brokers, for their `request.timeout.ms` of 3 s (see
  above). Lowering that was not tried, because followers use it too.
- A worker has 26 threads instead of 33, and the clients other than readers and writer take 0.009 cores instead of 0.016.
  With its only broker down it takes 0.06 cores; an earlier run of the released build took 0.16.
- Those figures are without `metadata.max.age.ms=500` on the one admin client that remains, the marker repair's. Dropping
  it was wrong: with one of three brokers paused, `listTransactions` first succeeded after 30.0 s instead of 3.5 s (one
  run each). It is set again.

## A killed broker, end to end

`attest bench recovery --faults kill-broker` at 2,500 events/s, with results checked and each retry logged. The stall
beyond the election follows the CPU time that the brokers get:

| Three brokers, the load and the checker on | Beyond the election, s |
| --- | --- |
| Three cores, where commits took 100–250 ms | 1.17 (0.76–1.32, n=5) |
| Six cores, shared with the workers; p99 without faults 126 ms | 0.56 (0.29–0.82, n=4) |

| Step in the second series | ms after the election |
| --- | --- |
| The input fetcher has the new broker list | 20–115 |
| The blocked transaction commits | 7–295 for 8 of 12 workers; 425–620 for the others |
| One or two more transactions commit the input that waited | 50–250 more |

In the slow cases the worker mostly waited for a broker's answer. Two transactions in sequence are the floor, because the
blocked one cannot take more records. Two changes were tried together and reverted: restarting the retry delay when the
error changes, and `replica.fetch.wait.max.ms=100`, since the slow cases were near that setting's 500 ms. They gave 0.71 s
(0.45–1.01, n=7) while the machine was busier, and 4 of 21 blocked transactions still took over 500 ms.

## Fetching

This and the next section describe `KafkaConsumer`, which [a fetcher](fetcher.md) has since replaced.

| Input fetch, 2,500 events/s, three brokers | Fetch thread, cores | Task thread, cores |
| --- | --- | --- |
| `fetch.min.bytes=1` | 0.136 | 0.064 |
| **64 KiB or 25 ms** | 0.044 | 0.036 |
| 64 KiB or 50 ms | 0.028 | 0.029 |

The cost follows the number of wakeups, not of records. 25 ms is kept because the wait adds to the p99 latency, and
because a consumer has one fetch in flight per broker: a new input cursor waits for the current fetch, the validation of
its leader epoch and its own first fetch. That took 76–90 ms (median) beside an idle cursor. Changelog and control
readers fetch from the first byte, so a barrier or a claim ends their wait.

## Bounded memory

The consumer keeps the whole response behind a paused partition, so pausing 2,048 partitions could retain gigabytes. A
cursor is paused only at an eighth of the reader's total, so at most eight are. At the total the reader stops polling,
and drops the batches of cursors that nobody polls; the timeout for that doubles, so a slow caller still makes progress.

`max.poll.records` and `fetch.max.bytes` do not bound the decoded size: 2,048 records of 1 MiB of spaces fit into one
fetch. The deserializer therefore ends a poll after 32 MiB.
