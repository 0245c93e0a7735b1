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

Watchers are three ring neighbors, not the successors. A worker with 13 tasks has up to 13 successors, which would be 260 pings a second instead of 60, and new handshakes after every move. The price is the 1 R of the report after a kill. The watcher starts the fence during that append, so the abort and its markers do not pay it.

A worker that is cut off from Kafka alone keeps sending pings, and is replaced after 1 s as before. Letting it stop its pings when an append is late would turn every slow broker into a wave of suspicions that are slow to refute.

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

On 160 machines, pauses of 150 ms or more numbered 46 in the workers' first minute, the longest 255 ms, and two in the following 20 worker-hours. So the first minute has one more ping interval, and its first seconds have more.

A worker scores the reports about itself, because only it knows whether they were needless. A pause or isolation of over 1 s adds nothing: no timeout would have covered it.

Two wrong guesses, both found by `PeerVerdictTest`:

- A silence was taken to have ended when it was below half the timeout. But each refutation raises the timeout, so one silence raised a suspicion at every step: 70 records for two workers instead of under 16.
- A worker that resumes usually reads the suspicion first, and refutes it too late. It then ignored the verdict as outdated, and kept its short timeout in four of five seeds.
