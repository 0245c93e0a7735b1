# A check of clients' records after the work on stalls

A model tester that had written none of the changes recorded what producers, readers and queries sent and got, and checked that with a checker of its own. **No result was lost, repeated, reordered or wrong, no answer was stale, no intact copy was wiped, and every task regained a standby.**

## Method

Six brokers ran behind a proxy, with 3 to 6 workers, 6 to 18 tasks and 300 to 4,000 events/s. Most runs had two saturated cores, so their times are inflated. The faults came alone and overlapping: kills of one, two and all workers, pauses, fast rolling restarts, scale-downs, slow brokers that changed, killed and paused brokers, and cuts from one or all brokers.

| Build | Jobs | Results checked |
| --- | --- | --- |
| fc8c5f3f and 1509d85b, with upgrades from 0.4.0 and rollbacks | Payments; ordered stages | 663,184 |
| d4a01ecb | Payments, also on slow disks; ordered and unordered stages | 4,963,720 |
| 33be44af, rolling restarts only | Payments | 219,467 |

It also checked 47,724 queries and 107,907 windows. One run halted, as documented, because the harness rolled back at feature level 5. Not tested: `recover`, exports, the merge of the DSL, cuts between workers, and 0.4.0 beside the last builds.

## The find

[A cut from one broker during a handover](cut-during-a-handover.md) stalled a task for 11 to 21 s, also in 0.4.0.

## Leads that nobody has followed

- One acquisition took 25 s between `tear_checked` and `verified`, after a broker's restart and the loss of all workers.
- Beside a broker with a delay of 0.3, 0.7 and 1.5 s, failovers took 7, 20 and 54 s. Results had taken 7, 19 and 40 s before the kill. 0.4.0 was not compared.
- A cut beside two slow brokers stopped a job with stages for over 25 s.
