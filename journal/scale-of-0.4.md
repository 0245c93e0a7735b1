# The full shape with 0.4.0

[Cluster tests](../docs/cluster-tests.md) has the method.

## Questions that one machine cannot answer

On 32 cores, 2,048 partitions at 400,000 events/s saturate the brokers: the input alone takes 12.4 of their 14 cores, and R is 274 ms. Ten workers then hold 205 tasks each, not 13. So these need 160 worker machines and twelve brokers:

1. What are the p99 and the stall after a kill at the full shape, for 0.3.0 and for this release, on the same brokers? Neither has run on separate machines.
2. Do the audit, the first-start check and the output timelines, which are new, still cost nothing with 2,048 tasks and 160 sessions?
3. Which step of a failover, a zone's loss, a rolling restart and a restart of all workers takes the time there?
4. What limits 800,000 events/s and the catch-up rate: workers or brokers?

## The first measurement

160 one-core workers in ten zones, twelve 8-core brokers and empty state; 2% of the events were retries. Each column is one run on the same machines, in this order. The last two are of one build, which has the audit, and none of this release's speed work. Times are in ms.

| | 0.3.0 (47ff0e59) | cda71dce | The same at 800,000 events/s |
| --- | --- | --- | --- |
| Correct results; none was wrong | 168,629,330 | 168,568,230 | 180,471,590 |
| R; a plain transactional producer's wait | 44; 205 | 42; 233 | 44; 204 |
| Steady p50; p99 | 291; 599 | 304; 761 | 311; 759 |
| Ten kills, 7 s apart, each worker back after 4 s | 850, 1,190, 860, 980, 1,240, 1,240, 830, 960, 740, 790 | 1,000, 900, 1,120, 880, 1,160, 1,030, 940, 1,350, 1,330, 1,240 | 950, 790, 4,490, 940, 880, 1,310, 1,560, 1,500, 880, 2,920 |
| Five pauses of 3 s | 950, 1,040, 1,070, 1,600, 1,370 | 910, 1,460, 1,620, 1,020, 1,650 | |
| A zone's 16 workers killed | 1,550 | 3,760 | |
| Rolling restart, a zone every 7 s | 4,783 | 8,143 | |
| All killed and started at once | 21,155 | 42,661 | |
| Cores of the median worker | 0.143 | 0.139 | 0.154 |

- **The rate hardly matters.** Twice the events cost 11% more CPU time and no latency. The wait is seven R: it comes from the commit's replications and the brokers' marker queues.
- **A kill is within the noise.** The other workers' partitions waited 0.9 to 1.9 s in the same seconds. In the zone's loss, the medians from the successor's start were: claim 151, fence 233, barrier 306, verified 365, commit sent 415 and confirmed 614.
- **A planned move was slower than a kill.** The claim waited 500 ms for the old owner's release, and a rolling restart made 4,000 acquisitions for 2,048 tasks.
- **The worst waits are on cold, slow workers.** A few machines needed 2.6 times the median's CPU time. After the restart of all, one of them took 15 s from claim to commit. The two long stalls at 800,000 events/s were of tasks whose standby had been killed 7 s before; they went to that worker, just restarted.
- **The audit is not free there.** One acquisition of the zone's loss waited 2.1 s between its barrier and its verdict, and 113 stall reports named the audit or the outputs' comparison. One run cannot tell how much of the second column's tail is noise.
- **Catching up.** After all workers had been down for 25 s at 800,000 events/s, the median wait fell by 8 s for each 10 s of input. That is about 4 million events/s for the median task, derived and not counted. The slowest task needed 41 s from the start.
- The first load on new topics waited 15 to 25 s with both releases. The cause was not traced.

## The second measurement

Its questions: have the changes to restarts, overload and the audit's reads removed the longer tails? What do the checks for added partitions cost with 160 workers? How long is the stall after a power loss, which closes no connection?

The same timetable ran on other machines, whose hosts were busier. The later build is d65dfded without the last changes to first starts and erasures.

| | 0.3.0 (47ff0e59) | d65dfded |
| --- | --- | --- |
| Correct results; none was wrong | 168,529,542 | 163,955,514 |
| R; a plain transactional producer's wait | 58; 262 | 85; 455 |
| Steady p50; p99 | 403; 1,047 | 1,303; 6,431 |
| Ten kills | 1,420, 2,150, 1,120, 1,550, 1,760, 1,480, 1,800, 1,930, 1,380, 2,230 | 5,000, 3,020, 3,580, 10,410, 6,140, 12,380, 4,450, 1,940, 2,880, 3,600 |
| Five pauses of 3 s | 1,260, 1,030, 1,300, 2,040, 1,240 | 3,540, 9,020, 5,630, 5,330, 6,170 |
| A zone's 16 workers killed | 3,150 | 10,150 |
| Longest wait from the rolling restart through the restart of all | 45,487 | 64,304 |
| Cores of the median worker | 0.144 | 0.253 |

**The new build was far slower, and this run does not show why.** 0.3.0 itself got worse during its run, with a p99 of 2 to 3 s and no fault, so the hosts' load was rising; the load generators also fell behind in the second run. But the workers' CPU time rose by three quarters, and the new build's R reached 420 ms, which its own requests can have caused. So a regression since cda71dce is possible, and no tail has been shown to be shorter. The candidates are the probes for added partitions, the audit's lookups of the coordinators' epochs, and the standbys' rehearsals.

[Later runs](where-the-time-goes.md) recorded the CPU time that each machine lost to its host, and 0.3.0 was as slow beside a starved broker.
