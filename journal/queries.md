# Queries

`attest get` replays the changelog and takes 1.7 s. A running owner has the answer in memory, but can be wrong in two ways: it may have been replaced, or the key may be in another task.

## A replaced owner

| Option | Outcome |
| --- | --- |
| Answer while the task is `RUNNING` | Stale. The simulation finds it at its 29th seed (`query-freshness`) |
| A lease | Rests on a clock |
| Wait for the next commit | Safe, but takes a commit interval |
| Append a barrier for each query | Safe, but reads would fill a topic that is kept for a week |
| Compare with the changelog's last stable offset | Chosen: one request to a broker, and no write |

The stable offset is normally two past the commit's. Otherwise the owner reads the records between and remembers the result, because barriers and aborted records follow an idle task's last commit for good.

A leader that has been replaced without knowing it reports an old offset. A worker that is cut off together with it stops answering after 1.5 s without a control record, which is sooner than a broker's session ends. That bound is a time, so the answer is only as current as a consumer of that leader would be.

## The wrong task

The first idea was to ask the task that a hash selects, and trust it if all its keys agree with that hash. That fails for a producer that pins or spreads one large merchant: the selected task sees nothing unusual, and gives no total or a partial one. Only the other tasks know. So a task is skipped only on its own report. The price is that a worker's first query needs every task.

## A report that stops being true

The reports are cached. A wrong guess was that the next answer would reveal a change. An import can add foreign keys to one task, which is then exactly the task that no query for them asks: `QueryIT` got 404 for an imported merchant.

| Option | Outcome |
| --- | --- |
| Expire reports, or take them from heartbeats | Wrong until the next one |
| Skip only tasks with a named partitioner | By default each query would ask 2,048 tasks, and fail if one is down |
| Halt at an imported row that contradicts a learned hash | Refuses a valid import that pins a merchant |
| Drop the reports when an import opens | Misses library jobs and other writers of the import topic |
| Revoke the report on the control topic before the key is stored | Chosen. A query costs one more offset lookup, in parallel and shared |

A revocation is permanent, so no report has to be ordered against it. A task reports only a hash that it has learned, even if one is named, because only then does a contradicting key cause a revocation. Cached reports can outlive commits that Kafka loses, so a task revokes each hash that a key contradicts, learned or not: at most three control records per task. Dropping a report at each new claim was rejected, because one rebuilding task would then fail all queries.

## Figures

Three brokers, three workers, 39 tasks and 7,500 events/s shared 32 cores with other work, at a load average of 60 to 110. One client sent up to 200 queries/s to random workers. In six periods of 15 to 20 s after the first of each run, the p50 was 3.8 to 13 ms and the p99 10 to 35 ms. These runs predate the lookup of the control topic. A query passes through about a dozen threads, so it is sensitive to such load. In the first period, with cold JVMs, the p99 was 17 to 135 ms.

The p99 wait of results was 151 to 206 ms with queries, and 140 to 221 ms without, in four alternating pairs.

## A quiet machine

`attest-bench/scripts/measure-queries 4 9` sends 200 queries/s to random workers, in four periods of 9 s with equal pauses. Three brokers and three workers with 39 tasks process 7,500 events/s on an otherwise idle machine with 32 AMD EPYC cores. These are the ranges of three runs on a build of 0.2.0, each with new processes:

| Period | Query p50, ms | Query p99, ms | Results' p99, ms | The same in the next pause |
| --- | --- | --- | --- | --- |
| First | 7.9 to 9.6 | 394 to 627 | 304 to 463 | 135 to 140 |
| Fourth | 4.7 to 5.4 | 12 to 17 | 126 to 129 | 123 to 125 |

**The p99 of 12 to 17 ms misses the target of 10 ms.** Three runs with half as many queries ended at 14 to 16 ms, so the longer warm-up did not help. The tail was not traced. At a load of about 75, the p99 was 33 to 196 ms in the seven periods after the first, and the results' p50 was higher with queries in six of them.

With [confirmed leaders](deposed-leaders.md), a query sends eight requests to brokers, and each of its two lookups took three round trips. The followers are now asked in parallel with the offset, which leaves two. Confirmations also had a request each, one at a time per connection, so a worker's first query sent thousands for 2,048 tasks. Those within 128 partitions now share one. Neither change was timed against the old code.

Wrong guess: that paced fetches delay the read of the control topic. Its interval is zero while queries wait for it.
