# The first start of 1,000 workers

**Problem.** With 0.22 cores per worker, all tasks ran 54 s after the launch, and up to 20 workers were counted as down.

## Reproduction

Nine real workers on two cores, with 256 MB of heap and the first-tier compiler; 2,048 partitions on one broker with two
cores; and 991 stubs. Each stub had its own connections, sent heartbeats, fetched the control topic and claimed its tasks,
but had no state. The stubs joined in step with the real workers, and the topics existed. The broker was saturated from the
first join on, and the machine was shared, so identical runs differ by half. No results could be checked.

| Three alternating runs each | Before | After |
| --- | --- | --- |
| Last real worker joined, s after the launch | 6.8, 8.1, 8.2 | 7.0, 5.3, 6.6 |
| First placement | 13.1, 14.8, 20.5 | 10.6, 10.8, 10.5 |
| All tasks running | 17.5, 19.6, 25.8 | 14.2, 13.1, 14.7 |
| All standbys | 20.9, 23.9, 28.9 | 19.3, 16.5, 22.6 |
| CPU per worker until all tasks ran, s | 2.5, 3.0, 3.4 | 2.4, 1.8, 2.5 |
| Coordinator afterwards, cores | 0.27-0.29 | 0.20-0.28 |
| Failover from a stub to a real worker, nine times, s | 1.5-2.3 | 1.4-2.1 |

| Term | Size | Change |
| --- | --- | --- |
| No class archive exists at a first start | 2.3 s of CPU until the join instead of 0.9; 14 workers with 36 partitions ran after 16.4 s instead of 7.9 (one run each, checked) | The manual says how to create it in an image. The table above has it |
| The wait for further workers | 5 s | At most one timeout per task of a thread. Simulation of 1,000 workers: placed after 2.5 s instead of 5.1 |
| The topics' replication factor was computed once per partition, at every start | 8% of the profile | Computed once |
| Metadata of 2,048 partitions, in six clients and three checks | 16% of the profile | Three unused conversions removed, not timed alone |
| Every worker reads every control record | 690 MB from one broker, which is 5.5 s at 1 Gbit/s; an append then takes 300-400 ms | None |
| Heartbeats and beacons | 5,000 appends and 2,000 fetches a second on one or two brokers; an idle worker uses 0.04 cores | None |
| Heartbeat gaps of up to 1.2 s while the first tasks start | The first young collection alone took 0.45 s at this CPU share | `FirstStart` waits five timeouts until all tasks run |

The real run's 25 s until the last join would fit cores of half this speed without an archive. That is an inference.

## A few early workers

When 2 of 14 real workers had all 256 tasks, the others had their share 10 s after the last join; with 30 tasks under load,
and so with warm-ups, after 11.5 s (one run each, checked). In simulation, 7 of 1,000 with handovers of 1 s need 18 s (19
before), and 18% more moves than necessary, mostly swaps by leader. The tasks run meanwhile, so this was not changed.

## Planning

A beacon no longer causes a plan, which halves the plans of an idle cluster, and a sole worker plans an eighth as often.
Neither was timed alone.

## Wrong guesses

- **The warm-up delays a first start.** An owner cancels it, and a copy without a commit skips it.
- **Pacing the control fetches would relieve the broker.** Each worker has one fetch in flight, so the saturated broker
  already served each only four times a second, and the bytes would stay the same. Not built.
