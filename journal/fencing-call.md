# How a session is fenced

A dead worker's tasks go to many workers, and each of them must fence the same session. The first version called
`Admin.fenceProducers`. A prototype that predates the product had measured one such call at 14–71 ms with a short retry
backoff and 92–360 ms without, and at 7 s while a broker was dead, because the call waits for the markers.

Each call writes to the transaction log, and the coordinator answers the others with `CONCURRENT_TRANSACTIONS`
meanwhile, so they finish one after another. This showed only by accident, beside the fence that
[brokers which skip markers](skipped-markers.md) need: it reads the session's state and sends `EndTxn(abort)` at that
epoch. The first abort wins, and the other workers only see that it has.

Time until the slowest worker is done, median of 20, three brokers on a shared machine at a load average of 50 to 100:

| Fence | 1 worker, ms | 13 workers, ms |
| --- | --- | --- |
| `fenceProducers`, Kafka 4.2.2 | 26 | 208 |
| `fenceProducers`, 4.4.0 | 16 | 258 |
| Conditional abort, waiting for its markers, 4.4.0 | 34 | 44 |
| **Conditional abort, done once it is logged, 4.2.2** | 28 | 36 |

It is now the fence on every broker version. Not waiting for the markers is safe: the abort is durable, and the new
owner reads `read_committed` up to its barrier, which it cannot see before the markers.

"The other workers only see that it has" was wrong: what they see can be unreplicated. [The durable
fence](durable-fence.md) replaces that step.

A fenced session stays dead because it learns a new epoch only from a successful commit, and the coordinator refuses a
commit after an abort.
