# `attest check` took any order between a task's partitions

It was a known issue. The model applies the inputs in the order of their results, so a payment could overtake an earlier one of its merchant in another partition unnoticed.

**Fix.** With `LogAppendTime`, the checker reports a result that follows that of a payment of the same merchant which was appended over 5 minutes later. The tolerance covers the brokers' clocks and replication; it is an estimate.

With producers' timestamps, no check is possible. In history A, a record arrives early and the task wrongly delays it. In history B, its producer sends it late with the same timestamp. Both topics have the same bytes in both. That remains a known issue.

**Cost.** One map entry for each merchant of such an input.

**Test.** `PartitionOrderCheckTest`.
