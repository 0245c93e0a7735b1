# Verdicts during an overload

**Problem.** Every large start had wrong verdicts, and each added fences, acquisitions and rebuilds to the overload that had caused it.

| Finding | Cause | Change |
| --- | --- | --- |
| A restarted worker held returning tasks for 6.8 s | It got the hottest task with five others. That backlog saturated its core, so the five waited for their replay and no probe of a broker returned within 600 ms. Its session then ended with a fenced epoch, and the tasks were placed on it again later: the pattern of a move for a cut | Batches grow by weight, so a hot task moves alone |
| A first start of 160 workers ended 22 sessions and rebuilt 28 tasks | The same probes, on cold brokers | The allowance below |
| A restart of all 160 workers stalled for 17 s | The cold coordinator also had to fence 160 sessions and remove 2,048 claims, for which owners waited up to 1.5 s. After a step of 1.1 s it took the pause for the end of the joins, and a backup replaced it | A restarted worker fences its predecessor. Gaps between joins are measured against the echo. The allowance of a first start covers any common start, and the election |

These were traced in logs and reproduced in the model, except the first, and were not timed separately.

## One allowance

| Option | Why not, or why |
| --- | --- |
| A fixed longer timeout for the first minute | The overload can come later, and a real failure in that minute waits too |
| Each member's own recent gaps | The first long gap is already a verdict |
| **The number of live members that timed out or nearly did in the last 3 s** | Chosen. Each beyond two, plus one per 200 members, adds 600 ms, up to 5 s. The same count serves heartbeats and probes |

The price: when a whole zone is cut off from one broker, its tasks move up to 5 s later than one worker's.

What failed:

- A memory of 10 s kept the timeout long for a kill just after a start. With 3 s, a member lost its allowance in the middle of its silence. It now keeps the largest one since its last heartbeat, which also replaced the flag for an outage's allowance.
- Delaying the witnesses' probes too made a broker's restart move tasks, in three of five seeds: they had not seen the broker fail.
