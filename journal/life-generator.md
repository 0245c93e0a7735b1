# A generator for an application's whole life

Most bugs of restore, failover and erasure in 0.4.0 needed two features that no test combined. `simulate --life` [draws such combinations](../attest-faults/README.md#an-applications-life).

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What orders the model? | The commits in the changelog, as in the main simulation; or the output | The output. Changelogs are lost and regions change, but the last region's output has all that a reader can get. Each record has a number, so the model finds a missing or repeated result without offsets |
| Where is an erasure among the records? | Search all positions; or pause its subject during the command | The pause. Other keys continue, and each record then knows how many erasures precede it. With the workers down, the subject pays before the task has seen the request |
| When does a version apply? | Search all switch points; or let each result name its version | The library job names it. For the payments job, a retry that two windows decide differently can have either status, and is counted |
| From which state does a library job continue? | Parse the plan; or let each result have its index in the task | The index. A wrong one discards results that no loss names, or leaves a record without one |
| What does a printed loss excuse? | Its task; or what it names | What it names, and only if the run gives a reason. Warnings that can be true in general but not here are listed in `LifeLosses`, and excuse nothing. That found [a loss that named too little](replay-loss-of-a-grown-input.md) |

## On 0.4.0

The generator needed three small adaptations for 2b0848c3, which has no `--changelog`, no stored contexts and no report of a halted task. Of seeds 1 to 120, 55 failed. They were classified by their messages and steps, not traced:

| Known bug | Seeds, for example |
| --- | --- |
| A restore forgets a longer window, so retries are accepted | 9, 56 |
| After a migrated store, no task runs again once both topics are lost | 10, 52, 104 |
| A failover after a longer window, a changed store or a dropped input is refused without a way on | 13, 31, 34, 87 |
| A failover across a rolled-back input loses its records without a printed loss | 55 |
| An erasure that no worker has seen yet deletes a later record, or keeps earlier ones | 14, 53; 12, 24 |
| An erasure is at another position after a failover | 51 |
| A lookback's first record is a retry | 32 |

It found none of that release's bugs in windows, joins and stages, because its library job has none of these. `simulate --versions` covers their deployments, but without restores.

## Finds

- [A changelog without snapshots dropped out of the history](recovered-lineage.md), in five ways.
- [A failover read an added input before its start position](start-position-intent.md).
- [An erasure of the region in between deleted later payments](erasure-between-failovers.md).
- [A failover was refused after the rollback of an input](failover-after-rollback.md).
- [A repeated failover paired results with the wrong records](repeated-failover-pairing.md), in two ways.
- [The rule for `in_total` lost an opening balance](in-total-after-a-duplicate.md).
- A repeated erasure was missing after a restore from the second region's first snapshot, and a reused ID kept its first time after a canary. They are fixed with [the erasures' tails](erasure-tails.md) and [the longer window](longer-window-after-a-snapshot.md).
- [A plan named one of a task's partitions](replay-loss-of-a-grown-input.md).

Most need a second loss before the first snapshot of a new changelog. No chosen test had that, because each began with a snapshot.

## Refusals and losses that remain

Each has a way on that the generator takes, or is printed. All are counted.

- A replay under a longer window than its results had can differ, until the snapshot that follows the deployment.
- The restore of a second region that has no snapshot yet needs `--source-stopped`, and repeats the failover.
- A snapshot can have the window of a canary that was rolled back. A failover then needs workers with that window.
- After a failover, `recover` refuses a disk that still has its copy from the waiting time, if the job has changed. It must be left out.
- After two failovers, the offsets in the results can look like those of two applications. The plan then repeats results.
- A replay differs if one import batch has an ID whose retry was a duplicate and another one that had expired. The plan takes the accepted payment for one that preceded the batch.
- A changelog that is lost directly after its first start leaves no trace in the store. Its copies must be moved away by hand, and a restore can need `--changelog`.
- An input that is rolled back, and added again after a failover, halts its tasks until `move-input` gives its position.
- `LifeLosses` lists the warnings that were never true in a run. Among them, an output counts as recreated after a failover and a lost control topic.
- Waiting workers that first start after the mirror has begun are refused if its offsets equal the source's. They need `topics.shared.with` once. The generator starts them first.

## Campaigns

| Seeds | Failed | Afterwards |
| --- | --- | --- |
| 6,000 | 71 | Six causes in the product were fixed. The generator got more ways on, and losses under running workers |
| 20,000 | 96 | One cause was fixed, and the model got the reasons for about 45 of these failures. |
| 20,000, from 200000 on a0c6944b | 57 | Most are fixed. 22 more timed out because the campaign had the lowest priority on a busy machine. Of 19,921 complete runs, 37 ended at a wrong result that a plan had printed |

So **no campaign of 20,000 seeds has passed**. The second one checked 5.3 million results. Printed losses excused 674,000 repeats of the library job, 3,600 records of removed inputs, 2,200 statuses and 1,500 totals. In 55 runs, a loss of a whole task excused a wrong result, mostly after two failovers. These failures were open then, and most are [fixed](repeated-recoveries.md):

| Seeds | Outcome |
| --- | --- |
| 2 | An erasure is undone if `recover` has run before any worker named its store in the new control topic, because it then [records no predecessor](recovered-lineage.md). It is a known issue. Recording one in any case would change the recovery of every application without a store, which was not tried |
| 3 | A retry inside the window is accepted, and no plan prints that. In the one that was traced, a region without snapshots had got a longer window, and was restored twice, the second time with the former window |
| 4 | A library job lacks a result or has a wrong count after topics were lost under running workers; a payment has two results after two failovers of a grown input; one has none, which a plan has printed. No cause is known |
| 14 | A second region without snapshots loses its changelog under running workers. `restore` is refused, and its advice does not help |
| 3 | At feature level 4, a restore leaves the level at 2 and held, so later workers are refused until `upgrade release` |
| 2 | At feature level 4, a second failover after a change of the job is refused without a way on |
| About 20 | Other refusals, halts and needless losses, which were not traced |

The third campaign's 57 failures were 13 wrong results and 44 refusals, halts or needless losses. A change of timing can make a seed pass without a fix, so each traced cause has a directed test.

## Wrong guesses

- The first runs had a fault every millisecond, because the borrowed scenario had never used that setting. They started 1,100 workers in 14 seeds.
- The operator first skipped every mirrored result that "does not follow", as the manual says after a lost import. That hid the erasure between two failovers. It now needs a lost import or an accepted loss.
- A failback without `snapshot create` takes the cleared cluster's own snapshots for a restore in place. The manual has that step, so the generator has it too.
