# The first load on new topics

**Problem.** On 160 machines, the first load on new topics of 2,048 partitions [waited 15 to 25 s](scale-of-0.4.md#the-first-measurement). That run kept no trace, so these are its parts on three cores, one run each.

| Part | Result |
| --- | --- |
| One cold worker with its share: 13 tasks and 2,500 events/s | The longest wait was 0.8 s |
| No worker: a plain producer writes once to each partition of two new topics, with three replicas | The topics were "created" after 0.5 s. The writes took 98 s, in which the brokers used 243 s of CPU time: 20 ms for each of 12,288 replicas. These brokers had only the first compiler |
| Two workers with 1,024 tasks each, on saturated cores | 18 s. Tasks waited for the partition count's confirmation and for the revocation of two partitioners each |
| The full shape on 66 brokers, with this release | The p99 was 4.8 s at first |

**Conclusion.** The likely cause is the brokers, which create the logs after they have confirmed the topics. Twelve brokers had 1,536 replicas each, which is 30 s at this cost. A task's first new key also [waits for the seed of every task](partitioning.md), so the last changelog partition delays all tasks.

**Not changed.** Seeding a new application once, instead of by task, would remove that dependency and 2,048 control records. It changes the rule that protects against misrouted keys, for a wait that an application has once.
