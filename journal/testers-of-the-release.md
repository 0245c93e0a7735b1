# Six model testers, and the last campaigns before 0.4.1

Three model testers had about 50 minutes each on 7628771e, with real brokers and unchanged programs. Two more had 30 minutes on the resulting fixes. The machine's load average was near 90 on 8 cores, so nobody checked latency, and nine runs had no verdict.

| Part | Finds | What held |
| --- | --- | --- |
| The core | 3 wrong results of `--start-from`: [an overtaken lookback](retry-overtook-the-lookback.md), [an empty lookup](empty-timestamp-lookup.md), [moved merchants](lookback-of-a-moved-merchant.md) | 223,789 results and 5,299 answers of queries under 61 faults, with upgrades from 0.4.0 and rollbacks |
| The operator's tools | 2: an erasure before a cut-over deleted later payments, and [a failover after a drill](failover-from-an-empty-snapshot.md) lost a task's state | Failovers, restores and cut-overs with data of 0.3.0 and 0.4.0, on S3 too |
| The library | 7, of which [the worst](row-time-of-an-added-table.md) was a regression from 0.4.0. One stays a refusal with an upgrade step | 122,246 results of random jobs across upgrades, new versions and kills |
| Fixes of recovery | 2, both caused by fixes. One is fixed, and one still needs an acceptance | 25,140 inputs in a rolling upgrade under faults |
| Fixes of the library | 4, all in fixes. A crawling backlog is fixed. A needless refusal, a wait and a halt are known issues | Six of the seven earlier scripts |

**Fixes caused bugs at a high rate.** Beside those six, a model reviewer and a campaign each found one. The known issues among them stay because the former bugs were wrong results.

Not traced: two offsets that a producer with a fatal sequence error had acknowledged were not in the committed input. 56 table joins differed from an old model, and 188 joined a later row after a first version on 0.4.0. No tester tried the fixes of deleted evidence, of a former owner's checkpoint, of resumed imports, or of a graceful stop's drain.

**Lead, from reading only.** After a broker's restart and another client's truncation of the changelog, `LossSearch` can take a producer's first aborted transaction for a lost one, and halt.

## The check of promises, on aa0dd90e

That is the released product code. A model tester recorded what clients sent and got, in three runs with three brokers and three workers. No promise was broken in 204,808 results, 4,552 answers of queries and 10,796 commits. The first start used `--start-from` behind a producer that aborts. The 35 faults included kills, pauses and cuts of workers, injected full disks, brokers without a controller, and brokers' restarts before a kill. One run upgraded from 0.4.0 under a hold, and rolled back.

Its checker first reported two overlapping transactions. Both were between one worker's own producers, which the protocol permits, so it narrowed that rule and evaluated the saved records again. It did not check library jobs, snapshots, imports, erasure, power losses, clocks, scale or speed.

## Campaigns

| Campaign | Commit | Runs | Failed |
| --- | --- | --- | --- |
| `--versions` | 8ce89e65, before [the last fix of the drain](call-across-the-stop-time.md) | 20,500 pairs | 0 |
| `--life` | aa0dd90e | 20,000 | [26, with 5 wrong results](repeated-recoveries.md#campaigns) |
| `--damage '.*'` | aa0dd90e | 1,437 | 0; 234 had a needless acceptance |
| The same, `--dense` | aa0dd90e | 1,091 | 0; 129 had a needless acceptance |
| The same, `--snapshots` | aa0dd90e | 854 | Seed 36000013 lacks dead letters after damage to six kinds of topic. It is not traced |
| `--event-time` | aa0dd90e | 1,807 | 0 |
| Without options | aa0dd90e | 569 | 0 |

Of 103 runs of the scripts that showed the bugs of 0.4.0, 100 passed on aa0dd90e, without their controls. Two with a slow disk reached their time limits with no wrong result, in two runs each. The script of a simultaneous stop had an error of its own; on earlier builds it showed a halt that is a known issue. `FleetChaosIT` passed on 88ccf85b, with 11.6 million results.
