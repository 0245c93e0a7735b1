# A leader that lacks the position's epoch

## Problem

A task had read 50 payments of epoch 1. An unclean election then chose a replica with 200 other payments of epoch 0. The
broker reported that epoch 0 ends at offset 200. That is not below the position, so the fetcher assumed that compaction had
removed epoch 1 and went on: 50 payments got no result, and nothing halted.

## Options

| Option | Consequence |
| --- | --- |
| Halt whenever the epoch is missing | Also halts a sound table input after a broker is replaced: a replica that is copied after compaction knows only the epochs that still have batches |
| Halt unless the topic is compacted | Depends on a setting that can change, and leaves table inputs unprotected |
| **Fetch the last offset that was read** | One more request, in a rare state |

Epochs never decrease along a log. If compaction removed the epoch, the first batch from that offset on has a later epoch
and starts at or after the position. Anything else is another history. The result holds for one leader epoch only.

## Gaps

An input that was compacted during a downtime, and then set back to `delete`, lost 990 of 1,000 payments in silence. Without
compaction every offset has a record, so batch headers show the loss. Moving past one gap at a time would need a halt for each,
so `move-input` commits an offset up to which gaps are accepted.

## The extra fetch was removed again

If the other history is itself compacted before the task returns, the log looks exactly like a sound one, and the table kept
values that the log had lost. A stale value is worse than a halt, so the first option now applies. The point of divergence is
only an upper bound when a whole epoch is lost.

`OffsetsForLeaderEpoch` cannot tell the two apart either. In the source of 4.2.2 and 4.4.0 it calls
`Partition.lastOffsetForLeaderEpoch`, as the validation of a fetch does, and only the leader answers it. A needless halt takes four
events while a task is behind: an election, the compaction of that whole epoch, a new replica, and its election.

## Found on the way

With `client.rack`, only the leader's verdict was final, but a leader redirects a request that names a rack before it
validates the position. By the broker's source, a diverged position would alternate between leader and follower for ever.
After any failure at a follower, requests now name no rack for 30 s.
