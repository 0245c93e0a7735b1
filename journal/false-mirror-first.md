# Checking `--mirror-first`

The option saves a read of the whole input. If a producer had written before the mirror stopped, its records got no result, and no plan said so.

| Option | Outcome |
| --- | --- |
| Refuse if `DescribeProducers` lists anyone but the mirror | Refuses every right failover, because the producers switch before the command runs |
| **Read the partition if an unknown listed producer did not begin after the snapshot** | Chosen. One that did has sequence 0 and epoch 0 in the batches that the command reads anyway |

After that read, a snapshot does not fit if the producer is not transactional or spans its position, so an earlier one serves. A transactional one between two batches of the mirror can be another task of the mirror, so that is a printed loss.

**Test.** `MirroredContentTest.listedProducerIsAPrintedLossDespiteMirrorFirst`.

**Remainder.** Kafka lists no producer without idempotence, and forgets one after `producer.id.expiration.ms`. Only the read that the option omits shows their records. `recordOfAProducerWithoutAnIdGetsItsResultDespiteMirrorFirst` is a known bug.
