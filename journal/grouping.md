# Keeping tasks grouped by leader

**Problem.** The first placement was grouped, but balancing preferred existing copies and standbys were chosen for even counts. Every restart or failover therefore gave a worker tasks of further brokers, and the repair waited for two minutes of stable leaders and for the end of all other moves.

## Result

`GroupingTest` with 160 workers, 2,048 tasks and Zipf 0.8; brokers per worker, mean and maximum. Each figure is from one seed.

| Event | 12 brokers, before | After | 64 brokers, before | After |
| --- | --- | --- | --- | --- |
| First start over 20 s | 1.18, 2; 2,543 owner changes | 1.07, 2; 2,048 | 1.54, 2; 2,618 | 1.36, 2; 2,048 |
| A tenth is down | 1.70, 4 | 1.23, 3 | 2.69, 7 | 1.99, 3 |
| They are back | 1.38, 2; 152 tasks elsewhere | 1.12, 2; 3 | 1.74, 3; 118 | 1.50, 2; 5 |
| End of a rolling restart | 3.29, 8 | 1.10, 2 | | |
| End of a full restart | 3.04, 8 | 1.10, 2 | | |
| All leaders moved | waits 120 s | 1.36, 2; 88 s after the move | | |

The last three rows predate the separate stage for returns. The full-size runs with 64 brokers hit their time limit, so with 64 brokers only a cluster of an eighth of the size went through all events. The changes were made together, except where the next section gives a gain.

On real processes (3 brokers, 6 workers, 72 tasks, results checked), shuffling all leaders took every worker from 1 broker to 3. Within a minute, 41 moves had brought them to 1 or 2. Moving only the output's leaders caused the warning.

## Decisions

- **The receiver selects the task.** When the busiest donor selected, a new worker got tasks of many brokers. A receiver that needs a further broker takes the one whose workers are busiest.
- **Moves of one plan can be redirected,** so balancing and grouping run together and only their net result is executed.
- **Standbys serve the broker,** unless one worker would inherit over a quarter of an owner's tasks. With 64 brokers that quarter wins, which is why a failover still adds brokers there.
- **Former owners are kept in memory.** A placement has no field for them, and a new record type would stop workers of the released build. Returns have their own scope: while they waited for load measurements, a rolling restart of 20 workers ended with 38 of 256 tasks elsewhere, and afterwards with 2.
- **A short replay is not raced.** After a full restart, standbys that opened first overtook owners that needed 100 ms: 2,968 owner changes for 2,048 tasks. Now the owner has one failure timeout, and each task is placed once.
- **The changelog is not reassigned** when the output topic is. That needs cluster permissions and would copy the whole changelog unasked.

## Preferred leaders and replicas

Tasks followed leaders that had stayed put for 30 s, but Kafka returns a broker's leadership up to five minutes after its restart, so one restart regrouped twice. They now follow the first replica, which removed that timer and one scope of the planner.

The test of replica sets had assumed followers that shift by one per round. Kafka's controller shuffles the brokers instead, so 12 brokers have 55 pairs of followers per leader, with three tasks each, and equal sets are too rare to group by. A worker now takes the task that adds the fewest brokers. With 160 model workers, a transaction touches 5.6 of 12 brokers, and 6.4 while a tenth is down; 13 arbitrary tasks of one leader would touch 11. Giving whole groups of three brokers the same partitions would give 3.

## Start and failover

| Change | Before | After |
| --- | --- | --- |
| 100 workers, then 900, in simulation with handovers of 1 s: until balanced. Mainly the handover limit, now half the workers; measured before handovers were paced per target | 64.5 s | 10.4 s |
| Deputies run the planner in advance, and `WorkerId` has plain `equals` and `hashCode`: from taking over to the first placement, 2,048 tasks, 8 real workers, three kills each, not alternated | 175-214 ms | 50-53 ms |

One real scale-out from 2 to 24 workers on 4 saturated cores made 358 moves in 30 s, where 176 would do, probably because early arrivals took tasks that they had to pass on. The machine then stopped responding, so the run has no end state.

Moving empty tasks without warming was not built: warming is not limited, so it would save one round of reports in all.

The second deputy is random because the three oldest workers often share a machine. Their common loss costs two more timeouts, which would explain the 4.5 s after three kills; the logs were not checked for it.

## Wrong guesses

- **Standby choice can lower the share of tasks that lose both copies.** If a random tenth of the workers fails, any choice loses 1% on average. It can only raise it, and it did: a broker's workers were neighbors in join order, so with 8 workers per machine 305 tasks had both copies on one machine, against about 90 at random. The first placement now orders workers by their random directory ID.
- **A move without a counterpart is harmless if it keeps the balance.** Between workers with different thread counts it undid the balancer's move within one plan, in 3 of 3,000 seeds. With equal counts only: 0 of 6,000.
