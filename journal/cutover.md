# Export and cut-over

## Problem

A team that followed the migration page could not switch: it needed a new input topic, and producers paused for the whole
import of 3 TB. Nor could it leave, back up, or add partitions, because nothing wrote the state out.

## Export

| Option | Verdict |
| --- | --- |
| Read the workers' disks | Needs stopped workers or a new peer request, and trusts a copy. Not built |
| Stream rows straight from the changelog | No temporary files, but the totals must fit the heap, and snapshots and digests need a second implementation. Not built |
| Rebuild each task into a temporary store (chosen) | The store's own memory limits and checks. The IDs are then read as a snapshot, whose digest covers exactly what was read |

2,048 tasks with 8 M IDs and 1 M totals took 32 s and 53 s of CPU on 4 threads with a heap of 400 MB, and gave 266 MB (one
run, load about 100 on 32 cores).

The import refuses IDs that look damaged by a spreadsheet, yet payments may have such IDs. The column `export_version` turns
these checks off. `partition` alone would make rows useless for another partition count, and without it a custom partitioner
would break, so a row has `partition_count` too.

## Cut-over

| Question | Options | Choice |
| --- | --- | --- |
| Who follows the old group? | Each worker; one command | The command. It sends each task its limit through the import topic, so the limit follows the rows, commits with the state, and 1,000 workers do not poll one coordinator |
| May a replay pass the old group? | Run ahead and keep results; never | Never. The state cannot go back, so the skipped results would be lost |
| When is the old system stopped? | Its offsets stand still; its group is empty; it is fenced | Fenced. An empty group also occurs during a restart. A static member with an assignor of its own makes the broker refuse other members, and the offset commits of expelled ones |
| How are the final offsets read? | The admin client; a consumer | A consumer, which waits for pending offsets. The admin client's default read ignores them, and repeats that transaction's results |
| Who fences after a snapshot? | Workers, whenever the group is empty; the command, once the tasks have caught up | The command. Otherwise a restart of the old system during the import would stop results for hours |

The fence's assignment carries one byte of user data. Without it, the broker converts the group for a consumer of the newer
protocol, which then joins. A group in which no member was ever seen proves nothing, since Flink joins none, so the command
then needs `--old-system-stopped`.

**A snapshot of Kafka Streams.** Its changelogs name no input offset. Storing the offset in the state would slow the peer, and
would make a team deploy first. The reader instead notes the output's end, reads both changelogs, and then applies the results
that were committed meanwhile. The last result names the offset.

**Pause.** `CutoverIT`, 4 partitions, 2,000 payments/s, one broker, a loaded machine: the longest wait was 4.6 s, and 4.9 s
with `group.protocol=streams` (one run each). Of that, 3 s
is `group.initial.rebalance.delay.ms`, which the fence's join waits for. It was not measured at 2,048 partitions.
