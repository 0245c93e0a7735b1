# A 300 ms timeout, and successors

**Problem.** With a timeout of 1 s, detection was four fifths of a stall on one machine. On 160 machines and 12 brokers, where one replicated append (R) takes about 30 ms, a stall was 1.6 to 2.4 s: detection 0.9 s, placement 0.13 s, acquisition 0.4 to 0.6 s, and the first commit. [failover.md](failover.md) has the design of that time.

## Where silence is measured

| Option | Appends per second at 160 and 1,000 workers | A wrong verdict needs | Result |
| --- | --- | --- | --- |
| Heartbeats through Kafka every 50 ms | 3,200 and 20,000 | one worker's append delayed by 250 ms more than the reader's | 1.1 to 1.3 s on 160 machines, with no wrong verdict in 8 minutes. Still available: `heartbeat.interval.ms=50` |
| The same on several partitions | the same, spread | also one slow broker, unless each partition has its own echo | Not built: the brokers are the bottleneck, and spreading saves them no request |
| Pings between workers alone | 0 | any loss of packets | Not built: a firewall would move every task |
| **Pings raise a suspicion, which is refuted through Kafka** | 800 and 1,250, for the fallback | silence on both paths at once | Chosen. It costs 1 R after the timeout, as the reader's echo did |

The suspicion is written at half the timeout, so its refutation overlaps the other half. The order in the log decides the race between refutation and verdict, with an incarnation number as in SWIM. All readers therefore agree, the suspect included.

Watchers are three ring neighbors, not the successors. A worker with 13 tasks has up to 13 successors, which would be 260 pings a second instead of 30, and new handshakes after every move. The price is the 1 R of the report after a kill. The watcher starts the fence during that append, so the abort and its markers do not pay it.

A worker that is cut off from Kafka alone kept sending pings, and was replaced after 1 s as before. [failover-steps.md](failover-steps.md) ends that.

## Successors

| Option | Consequence |
| --- | --- |
| A new field in the placement, and a successor that decides alone | One more placement per task whenever a standby catches up. The successor's view differs from everyone else's, so tasks, dispatcher and coordinator each need a second notion of ownership |
| **The first standby, and a placement that every reader derives from the report** | Chosen. No format change, and one class, `Succession`. A wrongly judged owner reads the same record and yields |

The Spin model has no placement: any session can claim and fence at any time. So it covered successors already. It gained the early fence, and two mutations that fail: a barrier before the claim is read back (57,052 states), and trust in a fence that another has only started (159,263). The model holds with 5,534,548 states.

## Serial steps, in R

These are counted from the code, from the watcher's or coordinator's finding to the verified state. The first transaction and its markers add about 4 R to each.

| Case | Before | Now |
| --- | --- | --- |
| Silence | echo, placement with fence, tombstone, claim, barrier: 5, and 6 for the coordinator's own failure | verdict, claim with fence, barrier: 3, and 4 for a successor that loses the race for the abort and must confirm it |
| Kill | report, placement with fence, tombstone, claim, barrier: 5 or 6 | report with abort, claim with confirmation, barrier: 3 |
| Handover, after the last commit | tombstone, claim, barrier: 3 | tombstone, barrier: 2 |

The first input fetch also left the path. A prefetched cursor is used only if it starts at exactly the verified position. Skipping forward in it would have bypassed the broker's check of the position's leader epoch.

## Timeouts

On 160 machines, pauses of 150 ms or more numbered 46 in the workers' first minute, the longest 255 ms, and two in the following 20 worker-hours. So the first minute has one more ping interval, and pings do not count in its first 5 s. A doubled timeout until 8 s was removed: it made one stall 0.81 s instead of 0.45 s, and the cold start below gave no wrong verdict at 350 ms.

A worker scores the reports about itself, because only it knows whether they were needless. A pause or isolation of over 1 s adds nothing: no timeout would have covered it.

Two wrong guesses, both found by `PeerVerdictTest`:

- A silence was taken to have ended when it was below half the timeout. But each refutation raises the timeout, so one silence raised a suspicion at every step: 70 records for two workers.
- A worker that resumes usually reads the suspicion first, and refutes it too late. It then ignored the verdict as outdated, and kept its short timeout in four of five seeds.

## On 160 machines

400,000 events/s, 12 brokers, R = 47 ms, a steady p99 of 850 ms, 86 million results checked. This run had suspicions, successors, the parallel fence and the prefetch, and one transactional ID. Three kills stalled for 1.4 to 1.8 s, two pauses for 1.4 and 2.4 s, and a kill of a tenth of the workers for 2.6 s. The four changes were not timed separately.

No verdict was wrong. Of 185 refuted suspicions, 174 came in the first 45 s, while cold brokers were up to 30 s behind.

| Step after a kill | Typical ms | Cause | Change |
| --- | --- | --- | --- |
| Report read | 110 to 270 | an append to the control partition takes 2 to 3 R | |
| Claim | 80 to 130; a worker's second claim 160 to 260 | a connection has one request in flight, and starting the fence delayed the second claim by about 10 ms | all claims first, and a linger of 3 ms |
| Fence, from the same start | 200 to 450; after a pause 130 to 260 | probably the victim's last commit, whose markers must be written before an abort | the watcher starts it; standbys keep the connections open |
| Barrier | 40 to 120 | | |
| Wait for the thread's transaction | 0 to 400 | | a spare transactional ID |
| First transaction | 200 to 850 | | |

Sixty pings a second cost 0.020 of a worker's 0.158 cores. Now only one of three watchers gets the full rate, which halves the pings.

With three transactional IDs per session (R = 58 ms), the wait for the thread's transaction was mostly gone and the first transaction took 120 to 290 ms. The fence became the longest step: among the successors of one worker it ended after 120 to 630 ms, and the slowest sets the stall (1.0 and 1.8 s after kills, 1.8 s after a pause). So the watchers now write the tombstones of all the dead worker's claims, and a successor continues at its own fence or at that tombstone.

## On one machine

Three brokers, three workers with two cores, 2,500 events/s each, small state, results checked. Other work kept the load average at 15 to 65. Every victim was in its first minute, so its timeout was 350 ms.

| Stall, s: median (range), n = 5 | |
| --- | --- |
| Kill of a worker | 0.15 (0.15 to 0.21) |
| Kill of the coordinator | 0.14 (0.14 to 0.20) |
| Pause | 0.52 (0.50 to 0.63) |
| Rolling restart: moved tasks; other tasks | 0.19 (0.18 to 0.21); 0.19 (0.15 to 0.23) |

## Broker failures

Three brokers and three workers on one overloaded machine, with three plain transactional producers beside them. Each broker was killed once and restarted. No task moved, in these or in three more kills.

| Longest wait, s | First | Second | Third |
| --- | --- | --- | --- |
| A result | 4.06 | 5.82 | 6.75 |
| A plain producer's commit | 3.80 to 3.90 | 5.46 to 6.05 | 6.62 to 7.17 |
