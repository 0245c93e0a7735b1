# Checking `--mirror-first`

The option saves a read of the whole input. If a producer had written before the mirror stopped, its records got no result, and no plan said so.

| Option | Outcome |
| --- | --- |
| Refuse if `DescribeProducers` lists anyone but the mirror | Refuses every right failover, because the producers switch before the command runs |
| **Read the partition if an unknown listed producer did not begin after the snapshot** | Chosen. One that did has sequence 0 and epoch 0 in the batches that the command reads anyway |

After that read, a snapshot does not fit if the producer is not transactional or spans its position, so an earlier one serves. A transactional one between two batches of the mirror can be another task of the mirror, so that is a printed loss.

**Test.** `MirroredContentTest.listedProducerIsAPrintedLossDespiteMirrorFirst`.

**Second fix.** Kafka lists no producer without idempotence, and forgets one after `producer.id.expiration.ms`. Producers that switch too early write shortly before the mirror's end, so the command now also reads the million offsets before a snapshot's position. Another producer's plain batch there causes the whole read (`recordOfAProducerWithoutAnIdGetsItsResultDespiteMirrorFirst`). That costs about 100 MB for each partition of payments; it was not timed. Always reading the whole input would take one machine days at 400,000 events/s.

**Remainder.** An earlier record stays unnoticed. Only the read that the option omits shows it. `muchEarlierRecordOfAProducerWithoutAnIdGetsItsResultDespiteMirrorFirst` is a known bug.
