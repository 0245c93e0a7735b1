# An erasure has a position

Model testers found three bugs with one cause.

- `attest erase` timed out while a worker was down, and the merchant paid again. The returning worker added that payment to the old total, and deleted both.
- An erasure within 0.5 s of a growth of the input overtook a payment in an added partition, in 21 of 30 rounds.
- The advice "run it again to confirm" made a second erasure, which deleted what was paid in between.

## Cause

A request had no position. Each task took the ends of the partitions that it knew, when it first saw the request, and again after each acquisition. It also went on beyond those ends while it waited.

## Fix

The caller reads the confirmed end of every input partition, checks that no further partition exists, and puts the ends into an optional tag of the request. Release 0.4.0 skips the tag, and its own requests still follow all earlier input. A task holds each input at its end until all have arrived. If the ends show a record in a partition that it does not read yet, it waits for the execution that does.

| Decision | Why |
| --- | --- |
| The position is the larger of the end and the task's position | A task can process later records before it reads the request. Preventing that would need a control read before each batch |
| A priority input is never held | Earlier payments wait for its current end |
| Only one erasure holds the inputs at a time | Two callers do not read their ends at one instant. If each has the lower offset in another partition, two holds deadlock |
| The hold is a filter of the merge | The former code took any other input instead of a held one. That bypassed the import's gate, which mattered once live tasks were held too |
| A request follows a replay, and one that the task has reported is not repeated | Those results exist without it. A restore could apply an interrupted request again in a task that had found nothing |
| A repeated command adopts a command's request of the last 7 days, and says so | Without a limit, an erasure months later would only confirm the old one. A library call always makes its own request |

**Cost.** A request needs the leader of every input partition, and has one offset for each. A task with several partitions waits for a producer's open transaction below the ends.

**Tests.** `ErasurePositionTest`: `recordAfterATimeoutSurvivesTheErasureAndItsConfirmation`, `erasureFollowsTheRecordOfAPartitionThatWasJustAdded`, `requestsWithCrossingOffsetsBothApply` and `requestWithoutTermsFollowsAllEarlierInput`.
