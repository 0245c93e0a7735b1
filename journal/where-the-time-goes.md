# Where the time goes at the full shape

## Questions that one machine cannot answer

On 32 cores, 2,048 partitions [saturate the brokers](scale-of-0.4.md), and ten workers hold 205 tasks each instead of 13. So these need 160 worker machines:

1. Is this release slower than 0.3.0 on the same brokers, as one earlier run suggested?
2. For a record's wait, a failover, a restart of all workers and a backlog: how far is each from its limit, when have half, 90% and all of the machines finished, what do they do meanwhile, and why are the last ones last?
3. Does that change with 5 GB on each worker, with twice the rate, or with 1,000 workers?
