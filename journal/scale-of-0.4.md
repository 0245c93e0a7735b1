# The full shape with 0.4.0

[Cluster tests](../docs/cluster-tests.md) has the method.

## Questions that one machine cannot answer

On 32 cores, 2,048 partitions at 400,000 events/s saturate the brokers: the input alone takes 12.4 of their 14 cores, and R is 274 ms. Ten workers then hold 205 tasks each, not 13. So these need 160 worker machines and twelve brokers:

1. What are the p99 and the stall after a kill at the full shape, for 0.3.0 and for this release, on the same brokers? Neither has run on separate machines.
2. Do the audit, the first-start check and the output timelines, which are new, still cost nothing with 2,048 tasks and 160 sessions?
3. Which step of a failover, a zone's loss, a rolling restart and a restart of all workers takes the time there?
4. What limits 800,000 events/s and the catch-up rate: workers or brokers?
