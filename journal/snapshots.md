# Snapshots: what counts, and what may be deleted

## The problem

A backup was a CSV export of the payments job alone, at about 80 core-hours for 3 TB, and 3 TB of state needed 15.6 TB of changelog on the brokers. A checkpoint already is a set of immutable files that a commit's digests can prove, and a transfer already installs one. So a snapshot is a checkpoint in an object store, and a third source of a copy.

The new risk is in two deletions that no fence covers: `DeleteRecords`, and the deletion of objects. A paused owner can send either at any later time. `models/snapshots.pml` came first: one task, two owners, five uploads, 1.56 million states, 13 mutations that each fail.

## Deletion without a fence

The first plan deleted an unconfirmed upload after a fence, a barrier and a read of the chain had shown that no commit names it, and a retired object once its retirement was inside a later snapshot. Both are replaced by one property: **garbage stays garbage.**

- Every object's name begins with the number of the snapshot that it was uploaded for, and a random upload ID. No name is used twice.
- A snapshot uses only its own uploads and objects of the two before it.
- So once a commit names snapshot N, an object with a number up to N that N's manifest does not list is useless forever. Whoever knows that commit can delete it, however late.

The commit is the fence. The manifest lists every object of every retained snapshot, with the last snapshot that uses it, so a deletion reads one manifest. Reading each retained manifest instead costs 26 requests for each task and hour at the defaults, and grows quadratically with a short interval.

## What lost commits change

A changelog can lose the commit that named N while its writer still deletes. The model needs three more rules, and fails without each:

| Rule | Without it |
| --- | --- |
| A number exceeds every listed one, not only the catalog's | The successor reuses the number N, and the old owner deletes its upload |
| Reuse only from the last two snapshots, and retire neither of those | The successor reuses an object that the lost N had retired |
| A confirmation above the catalog's number ends all reuse | With two lost commits, even the last two can be retired |

The second rule has a price. Each copy flushes files of its own, so a worker that gets a task back after more than two intervals uploads it whole, although older snapshots still have its files.

## A wrong guess, found by the model

I took it that two snapshots and a check of their objects make a truncation safe. The first run failed after 129,049 states: the log lost its tail, the next owner reused the offsets, and the old owner truncated behind snapshots of the lost chain. Truncation to the rebuild start has the same hazard, and the truncation delay is what keeps it remote. But a delay that counts from the snapshot's own commit is not enough, because the commit that *names* it can be hours later, after a first upload. The delay now counts from the next snapshot, which follows that commit. It costs one more interval of changelog: two to three hours at the defaults, a 56th of the window and the delay before.

## Other decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is the store's URI? | In the catalog that every commit carries, about 300 bytes in each repeated schema | The control topic: it can be lost while the changelog still needs the store, and tasks move to a new store one by one |
| How does a command ask for a snapshot? | A control record, answered in each task's commit, with the failure if there is one | Polling the store from the command: a directory can be mounted on the workers only |
| What does an idle task do? | It takes a snapshot like any other, for one manifest and two commits | Skipping it: retention, the checks and the age metric then all need a special case |
| What is read back? | The SHA-256 of each new object. The entries are proved on the local files afterwards, and only in new runs | Proving every entry each time, which reads 1.5 GB for each task and hour instead of 9 MB |
| An owner without files cannot load | It stays in `RESTORING` with a movable stall | A halt of the copy: the coordinator then avoids that worker for 5 minutes, and an outage of the store hits all of them |
| Is a directory shared? | The operator says so, and a standby writes a mark beside each snapshot of another worker | A mark for each worker: it would not show that the files are readable |

Two snapshots are less redundant than they look, because they share all old files. So each snapshot also reads a 24th of its reused objects again, and a copy that fails to prove one leaves a mark that makes the owner read all.

A commit without a store's section, such as an operator's, cannot prove a sweep. A transfer then just tries later, but a snapshot of such a commit would be a backup that cannot be loaded. So each snapshot begins with a commit of its own, and the upload makes the receiver's checks against the changelog's record.

## Restore in place

A snapshot is one more `CopySource` of the recovery's reseed, and the resume then aligns it with the results as it does an old disk. One check had to go: a disk that is behind the consumer group is refused because a newer disk may exist, but a snapshot always is behind.

The hard part was that the workers keep running. Only a starting worker knows the program's topics and their settings, and a repin needs stopped workers, because one that has not noticed the loss can claim again after the fence.

| Option | Why not |
| --- | --- |
| The command creates the topics | It knows neither a library job's topics nor their settings |
| Repin beside workers that report the fault | It needs proof that every worker does, and is a second, less tested path through the recovery |
| A worker restarts whenever a topic is missing | With all evidence gone, that would begin a new application without an operator |
| A record on the control topic | That topic can be the lost one |

So the signal is an object in the store, which only a worker with a fault reads. It acts on a change of the object, not on its time, so no clock matters, and the command repeats it. For the repin the signal holds the workers stopped, and the ordinary check for stopped workers decides.

With intact disks, the first simulated restore had no standby 30 s after it: a foreign copy counts as blocked, and the coordinator avoids a blocked copy for 5 minutes. Such a copy is no longer reported as blocked while its task is halted or after a restore, if the worker has a store.

Times first ordered the snapshots of two changelogs. A simulated worker whose clock was 60 days behind then made a second restore choose the first changelog. Each manifest now names the changelogs that restores have replaced.

I first let a job with a repartition stage restore too, behind the plan's acceptance. In 4 of 360 simulated runs with damage, the orders job then made calls at other stream times than its specification, which no plan had printed. It is now refused, and stays so: a restore would need snapshots of all tasks at one logical time, with the stage's records in transit. A check that all stages are drained would serve only idle jobs.

A model tester found that the workers deleted processed imports after the truncation delay, which a restore then could not replay. The import topic is now truncated only behind both snapshots of the catalog. An entry has no input positions, so the owner remembers a commit, and waits until no snapshot precedes it.

The same tester copied another application's objects under this one's prefix. They passed `snapshot verify`, and `restore` offered them, because only the object names had the application ID: a checkpoint names a changelog by its topic ID, and a restore expects that to differ. Each manifest now has its own prefix, which every read compares.

At first the state passed through the changelog, written by one process, which had also read every object once before to check it. A restore now [adopts](region-failover.md#the-state) the snapshot, and the workers load it. The command reads objects only after a load has failed.

A replay that differed was repeated four times, because `recover resume` assumes that the operator has corrected a setting. Nothing changes between the rounds of one `restore`, so it now prints the plan that accepts the state.

`attest recover` knew the store only from commits, so after a loss of the changelog it offered to start without state. Workers now publish the URI in the control topic, also after that topic was lost.

`export` once advised a restore on a healthy application: the owner had truncated past both snapshots that the command had selected. It now selects again, as after any truncation.

## Cost

One task took 100 payments a second for 252 simulated hours, without brokers, on a busy machine. The last 63 hours, or three generations of runs, had a snapshot each.

| Measure | Result | Target |
| --- | --- | --- |
| Upload for 8.0 MB of new state | 30.4 MB on average in each generation, or 3.8 times; at most 171 MB, as merges rewrite runs | 4 times |
| CPU time of an upload | 0.18 s on average, beside 1.7 s for the store's writes and merges alone | 10% of a worker's |
| Load of 1.85 GB from a directory, beside a plain copy | 4.0, 4.3 and 3.9 s, beside 1.3, 1.2 and 1.2 s: **missed** | half the speed |
| Load of 0.48 GB from SeaweedFS, beside a plain download | 3.0 s beside 1.3 s, 2.1 s beside 1.2 s, 2.6 s beside 1.3 s: **missed** in two runs | half the speed |

An earlier 4.2 times came from 32 hours at twice the rate, which is no whole number of generations. A load verifies its files after the download, for more than half of its time. A worker overlaps the loads of its tasks: [13 tasks](region-failover.md#time) took as long as a plain copy.

`attest-bench/scripts/measure-snapshots overhead --ids 20000000` ran one worker with 13 tasks at 2,500 events/s on two cores, alternately without and with a directory store. It took snapshots every 40 s, 90 times as often as by default.

| Store | Cores used | Median of each second's p99 | Highest |
| --- | --- | --- | --- |
| None | 0.192, 0.184, 0.199 | 123, 118, 121 ms | 146, 131, 148 ms |
| Directory | 0.201, 0.226, 0.236 | 120, 123, 124 ms | 130, 159, 158 ms |

That is 5 to 23% more CPU time, or at most 1.7 s for a round of snapshots. With the uploads above, hourly snapshots would add about 1%. That figure is calculated.

### The full rate

400,000 events/s in 128 partitions, with ten one-core workers, their standbys and six brokers on one 32-core machine, and an empty state at the start. Runs alternated without and with a directory store, and each measured 30 s after a warm-up of 45 s. Snapshots were taken every 30 s, 120 times as often as by default: about 740 snapshots and 1.8 GB in each run. All 30.5 million results of each run were right.

| Pair | Seconds that the CPUs waited for the host | Cores of the workers | Median of each second's p99 |
| --- | --- | --- | --- |
| 1 | 1,456; 987 | 6.5; 6.1 | 22,399; 795 ms |
| 2 | 441; 335 | 4.1; 4.6 | 615; 571 ms |
| 3 | 356; 47 | 4.0; 4.2 | 631; 506 ms |

The first pair shows only a busy host. The others have 12% and 5% more CPU time, so the target of 10% is **not shown** at this interval. The run with snapshots had the quieter host each time, so these can understate the cost, and its lower p99 is no gain. A median of seconds would also hide a short peak. The default interval has a 120th of the cost for each snapshot, but uploads more for each event once merges rewrite a large state. The first snapshots of 5.5 GB took 42.9 s of CPU time (one run), or 7.8 s for each GB. At 3.8 times the 32 GB of new state of an hour, that gives 0.26 cores for the whole job, or about 6% of 4.1. This is calculated: no run had hourly snapshots of a large state at the full rate.

### The changelog

`measure-snapshots changelog --interval-s 60` runs one worker's share: 13 tasks at 2,500 events/s, with a standby, and a truncation delay that equals the interval, as by default. In three runs, with every result right, the changelog kept 2.55, 2.54 and 2.55 intervals on average, at most 2.63, and grew by 40.1, 40.3 and 40.2 B for each event.

At the default hour and 400,000 events/s, three replicas then retain 0.44 TB. Kafka deletes only whole segments, which adds half of 64 MiB to each replica of the 2,048 partitions, or 0.21 TB. The sum is a 24th of 15.6 TB, so the target of a twentieth is met by extrapolation. Just before all partitions delete a segment, it would be an 18th. A smaller `topic.segment.bytes` lowers that.

## S3

SeaweedFS 4.18 rejected some uploads with the SDK's default checksum trailers (`payload checksum does not match`), mostly concurrent ones. With another endpoint than Amazon's, the store sends checksums only where required; the read-back covers the rest. For its first 15 s, that server also delays writes that need a volume, which looked like a hang of the test's proxy.
