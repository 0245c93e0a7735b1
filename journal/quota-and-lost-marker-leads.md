# Two suspected stalls that were not reproduced

Both ran on three Kafka 4.2.2 brokers on one loaded machine, with one worker and about 100 payments per second.

**Quotas.** Under `request_percentage=3` for 50 s, every payment had its result, after 6.8 s at the median and 22.6 s at most. Under `consumer_byte_rate=60000` for 70 s, a backlog on one partition advanced by 18,696 payments, which is about the quota, and the other partitions' results took at most 7.5 s. Some of those stalls were reported as `UNKNOWN`. A producer quota that another client of the same user has exhausted was not run again: the broker then mutes the worker's connections, and `SharedBrokerIT` checks that the worker names it.

**A lost marker after a deletion up to the log's end** ([throughput](throughput.md)). In five rounds, all 12 output partitions were deleted up to their high watermark, and all brokers were killed 0 to 4 s after the load had resumed. Each stable offset then passed the end from before the kill, and no task halted. The one observation was under a benchmark's load, so this does not rule it out.
