# The order of a restart's work

**Problem.** After a restart of 160 one-core workers, half of the 2,048 tasks had committed after 12 s, 90% after 18 s, and the last after 26 s. The workers were 90% busy throughout, so the stall is CPU time. This continues [start-up.md](start-up.md) and [failover-timeline.md](failover-timeline.md).

## Where it goes

Three workers with 13 tasks and 13 standbys each, one core each, 2,500 events/s each. Twelve profiles of the first 5 s, with 3.3 s of CPU time each:

| Part | Share |
| --- | --- |
| First-tier compiler; optimizing compiler | 26%; 4% |
| Task thread: replay of owners; of standbys; processing; opening the copies; the rest | 5%; 2%; 4%; 2%; 8% |
| Kafka's connections | 17% |
| Control thread | 8% |
| Main thread | 6% |
| TLS key and handshakes | 5% |

No method has more than 3%. Linking lambdas is 9% of all threads together.
