# Which Kafka settings stop a worker

A refusal protects data, but one that a correct cluster can trigger only teaches operators to look for a switch. There is
no switch, so a setting is refused only if a client can see that it breaks a promise under an ordinary failure.

| Finding | Decision | Reason |
| --- | --- | --- |
| Transaction version 1 | refuse | a repeated `EndTxn` commits half of the next transaction |
| One replica, `min.insync.replicas=1` or unclean election on a topic that we write | refuse | one broker's loss loses commits |
| The same on a cluster of one broker | accept | there is nothing better to ask for |
| The same on an input | warn | the topic belongs to another producer, and its leader epochs show a loss |
| No racks and no fsync | warn | brokers in separate zones often have no `broker.rack`, so a client cannot tell |
| Retention or compaction on the changelog | refuse | the broker would delete state |
| An output that limits old timestamps | refuse | equal limits on input and output are not enough: a backlog ages |
| `__transaction_state` cannot be described | warn | application users rarely have that ACL |
| A broker does not report its version within 1 s | skip it until the next check | a dead broker must not delay a restart |
| Brokers that skip markers | accept | see [skipped-markers.md](skipped-markers.md) |
| A changelog with another partition count | left to the identity record | a worker must start in order to publish the halt |

Measurements that predate the product are behind three of these. A power loss on one broker lost nothing; on all brokers
without fsync it silently lost every recent commit; fsync on each append cut the commit rate about tenfold, which is why
it cannot be demanded of everyone. Compaction exposed aborted records after a replica outlived `delete.retention.ms`, and
`deleteRecords` never did, so the changelog is not compacted.

User topics are checked before anything is created, so that a refused start leaves no internal topic with the wrong
replicas behind.
