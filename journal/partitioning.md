# Keys that reach the wrong task

## Problem

A key in two tasks is counted twice. Growing the input from 4 to 6 partitions gave 6,665 wrong results before the periodic
check halted the tasks. Retries from a producer with another partitioner were accepted 736 times in 1,000. Growing the
output halted everything, and after a repin put 349 of 1,000 merchants out of order.

## Added input partitions

| Option | Verdict |
| --- | --- |
| Check more often | Fewer wrong results, never none |
| Confirm the count before each commit | A serial step, and 10 requests a second from each of 1,000 workers to one controller |
| The same, beside the transaction's writes | No latency, but the same load, and no commit without a controller |
| Confirm only for a key that may have moved (chosen) | Free once a task knows its partitioner |

A key has not moved if the task has state for it, or if the task's partitioner puts it here. Any other key waits for a
confirmation that began after its fetch. The payments job asks only when a total is missing, so a known merchant costs no
hash. A library job without a `PartitionCheck` cannot say which keys have state: the runtime hashes each key, learns from the
confirmed ones, and never halts. With a custom partitioner and over 256 keys per task, such a job pays one request per fetch
and worker.

Brokers forward no read to the controller, so the confirmation is a validate-only `CreatePartitions` for one more partition.
That needs the ACL Alter, which workers need not have. Without it, or without an answer in a second, every broker is asked:
a producer can only have learned of a partition from one of them.

## Learning

The evidence is the set of hashes that agree with every key that got state, so it can only shrink, and it is kept under a
named partitioner and under `any` too. Removing the option later is therefore safe. Imported rows pass through the same
call, which also covers merchants that have IDs but no total. State from before the check is scanned once, in slices; only
new keys wait for that scan. The first scan read only the totals, and missed merchants of which version 1 imported only IDs: 736 of
1,000 retries passed. It now also reads the key dictionaries of the set's runs, and their entries only where a dictionary is full.

Learning from the first keys and scanning only before a halt would have been cheaper, but the task would be reported as
checked while some of its keys disagree.

## Added output partitions

A count in each task's commit record was the first plan. But a task that has not committed yet would take the new count, and
two tasks can write the same key. The count that the application first pinned for the topic's ID is the same for all.
The loss of the control topic then moved 677 of 1,000 merchants, so each task also commits the count that it uses.
