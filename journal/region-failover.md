# Failover to a mirror

## The problem

Restoring a CSV export on a second cluster took three override flags, and gave 90,003 results for 70,003 payments. `attest recover` could continue on a mirror only from disks, with an offset from the operator for each task. Three things were missing: the positions, a rule for topics that lag independently, and a way to start 3 TB without moving it through one process.

## Positions

| Option | Why not |
| --- | --- |
| MirrorMaker's translated offsets | They are deliberately early |
| The offsets in the mirrored results | A position passes markers and aborted records, so "the last result names P − 2" does not tell whether the mirror has reached the snapshot. After one failover, the output also has the offsets of two topics |
| A running hash in each commit | It costs every record, and a field that changes in each commit repeats the schema |
| **The last 1,000 records of each partition, read back when the snapshot is taken** | Chosen: two short reads for each task and hour |

Each record has its own hash, so a mirror whose retention has cut the tail still matches at its log start. An idle task inherits the tail whose records have expired, because a mirror with a longer retention would otherwise look like unprocessed input.

The search starts at the first offset with the tail's highest timestamp, and goes to the end. A backward search from the end needs no timestamps, but cannot show that its match is the only one: a producer that sends a file again, with its event times, puts a second copy of the tail behind unprocessed records.

## Results ahead of the input, and producers that switch early

I expected three counts to suffice: records in the snapshot, with results, and mirrored. They do not, because producers move to the second cluster while the mirror still drains. The input is then `m1 m2 n1 m3 n2 m4`, the results are those of `m1` to `m5`, and no range of offsets is "the replay".

So the replay covers only the common prefix. Each later result has the ID and the total, and reaches the state as an import. Its record, if it is there, is skipped. The pairing of those is a multiset and not a subsequence: after a first failover the output is in the order `m3 m4 n1 n2`, and a greedy subsequence would give `n1` a second result.

Importing all results, with no replay, would be one mechanism fewer. But a total that does not follow its predecessor, after an import that no snapshot has, then has no way on: a result lacks the amount. The replay has one, and it verifies the mirror's input as well.

A record that the mirror has repeated, or copied from an aborted transaction, has no result, like a new one. What tells them apart is the producer ID of the batch: an exact mirror never writes a record with a result after one without.

At first I used the producer IDs only for that alarm, and paired by content alone, since I took equal timestamps for rare. A model tester's producers wrote to both clusters in the same millisecond. A retry then took the result of its mirrored original, which raised the alarm with a perfect mirror. Worse, a rejection has no payment ID, so a valid payment of the same merchant and millisecond took it, and was skipped. The simulation had missed both because it gave every record a timestamp of its own. Pairs are now formed for one producer at a time, the known mirror first. A mirror cannot be recognised by one ID, because Kafka replaces it when its epochs run out.

The tester's two failing runs were exact after that change. In one, 1,154 results had no record in the second cluster, and they equalled one contiguous range of the first cluster's input. The other took 70 s, of which the command waited for the transaction of the killed mirror: the broker aborted it after 68 s.

## Another producer's records before the position

I had assumed that such records break the tail, so that an earlier snapshot is chosen. They do not if the mirror is more than a tail behind the snapshot when they arrive. In a simulated run, 27 payments lay before a whole tail and got no result.

| Option | Why not |
| --- | --- |
| Read back to the previous snapshot | It misses a producer that wrote before that one |
| `DescribeProducers` | It lacks producers without an ID and expired ones, and has no offsets. It could become a filter before the read |
| Timestamps | They are event times |
| Forbid producers until the mirror has stopped | Nothing would detect the mistake |
| **Read the batch headers of the whole input** | Chosen. It costs the input's retention, so `--mirror-first` states that it is unnecessary |

A mirror whose partition moves to another task and back looks like two producers. The command then names that option.

Two producers cannot be told from a mirror with a new ID: a transactional one that wrote only between two of the mirror's IDs, and one whose first records equal unmirrored ones. So without the option, every second ID among the records that get no new result is a printed loss, and the manual lets producers switch after the mirror has stopped.

## A resend under `--mirror-first`

The option switched off every check of producer IDs, although it only states an order. A payment that was sent again after the mirror had stopped, with its timestamp, then took the result of its unmirrored original, and got no `duplicate` result.

| Option | Outcome |
| --- | --- |
| Remove the option | Every failover reads the input's whole retention |
| Record the input's end when the mirror stops | Exact, but producers must wait for a command, and nothing detects one that did not |
| Print a loss for every second ID | Safe. But Kafka replaces a producer's ID after 32,767 transactions, so a busy mirror would make the acceptance routine |
| **Print it only for an ID that has not written the output** | Chosen. While the workers wait, only the mirror writes there, and one `DescribeProducers` for each partition lists its IDs |

Both modes now use that check. The option saves only the read before the position, and lets a record of the mirror prove the IDs before it. A mirror also copies in order, so an unknown producer's record whose result follows a missing record's is a resend, and gets its own result. That rule spares producers with eight consecutive results, because a mirror that has skipped records would otherwise repeat results unnoticed. A resend that begins exactly at the mirror's end remains a printed loss.

## Two suspicions from reading

Both were true.

- **A transactional retry was taken for `LogAppendTime`.** Before any snapshot has a result, the first transaction in the input was taken for the mirror's. A retry has its original's ID and a later timestamp, so the plan ignored timestamps. It printed a false loss, and under `--mirror-first` not the true one: the retry got no result. The comparison now prefers a known ID of the mirror, and otherwise prints both.
- **A state ahead of a mirror whose input and output end together.** `move-input` rewound only if the input had a further record. Otherwise the totals kept payments that had neither a record nor a result there, and their resends were duplicates. It now rewinds in both cases. If it cannot, a mirror whose last input was a transaction needs `--results-match`, because a marker looks like a missing payment.

## Time

`attest-bench/scripts/measure-snapshots failover --ids 10000000`, with 13 tasks and MirrorMaker 2. Both brokers, the worker and the command shared four cores of a busy machine. Each row is one run, in which every result was right. Neither read the whole input, as with `--mirror-first`.

| Replayed records | Until every task emits | Verified prefetch of 0.23 GB | Plain copy with a sync |
| --- | --- | --- | --- |
| 300,000 | 11.7 s | 1.8 s | 2.4 s |
| 1,500,000, or ten minutes of one of 160 workers | 17.0 s | 1.8 s | 1.7 s |

With 5.5 GB and those 1,500,000 records, the store was SeaweedFS (`--weed`) and the worker had one core. It, both brokers, the store and the command shared four cores of a machine whose load average was 96 to 220. Every result was right.

| Run | Until every task emits | Verified prefetch | Plain download with a sync, on the same core |
| --- | --- | --- | --- |
| 1 | 39.2 s | 34.8 s | 11.3 s |
| 2 | 33.8 s | 38.2 s | 11.3 s |
| 3 | 30.5 s | 33.5 s | 12.0 s |

Both targets are **missed**. A run on an idle machine failed in the script's upload, and was not repeated.

- **30 s.** In run 3, about 11 s passed before the command halted the tasks: its start and its plan. Four tasks then adopted their prefetched files within 0.4 s, seven after 7 s and two after 15 s. In run 2, at least two needed 11 s. So later adoptions wait for tasks that already run on that core. [The cause](deferred-adoption.md) was found later.
- **Half the speed of a download.** The prefetch reached a third. It is bound by its core: the worker had used 36 to 40 s of CPU time, its start included, because it verifies every entry. Its 155 MB/s would meet the target on a network of up to about 2.5 Gbit/s.

More than one worker's share was not run, although one command plans all tasks.

## The state

A reseed writes the state through the changelog, by one process. An *adoption* is one commit that names the snapshot and has its state digest. The hard part seemed to be that the manifest has another changelog's offsets and sequence numbers. But only the sweep state and the rebuild marks have any, and a transfer already distrusts both. So the loader rewrites the manifest as if it were a checkpoint of the adoption, and the ordinary receiver proves it.

The adoption's rebuild start is offset 0, and the command deletes the records before it. To every reader that is a changelog truncated behind a snapshot, which they all handle. A worker without a shared store cannot replace that snapshot, so it rewrites the state into the changelog.

Waiting workers keep a second directory for each task, because a wipe deletes the files of an unfinished transfer, and the adoption wipes the empty copy. Any receiver takes files from there, also one that copies a peer. Their entries are not verified again.

## Found on the way

- The first simulated runs chose a snapshot of the *waiting* region. A task learns that its input is held only from its first commit, which was the snapshot's own.
- The waiting tasks have told the control topic that their empty states fit every partitioner. Without a reset of those reports, one task accepted a misrouted merchant of another that was still loading.
- The import topic cannot be mirrored: a waiting worker would process it, and a cut-over's record in it has the other cluster's offsets. So a task takes a snapshot after each import.
- If a task had read nothing after its last skipped record, a later restore in place took that record for one whose result was lost. The commits now keep the last skipped range.
