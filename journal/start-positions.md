# Start positions

## Problem

A new application read every retained record. On a topic with 7 days at 400,000 events/s that is 2.4e11 results that nobody expects. `--start-from-group` needed a group, and started without the IDs, so every retry of an earlier payment was accepted.

## Where the offsets are fixed

| Option | Why not |
| --- | --- |
| Each task resolves its start when it first runs | A task that crashes before its first commit finds a later end, and skips records that other tasks have not skipped |
| Convert "end" to a timestamp | A late record before the end and a timely one after it are both on the wrong side |
| The first record in the control topic counts | The end of a canary that was rolled back applies to a deployment weeks later |
| The offsets are in the definition record | The coordinator proposes another worker's definition, so it would resolve the offsets, and the refusal would not reach the worker that caused it. Each commit's copy of the definitions would also carry 2,048 offsets |
| **The last record before the definition counts** | Chosen. A worker appends it before its member record, without which no definition can add the input. A worker that starts at the oldest record appends an empty one only to replace another |

A task commits the start as a finished handover. Recovery, the audit and the export already expect no result below one, so they needed no new rule. Recovery extends a handover to replay lost commits, with their totals, so the end of the lookback needs a field of its own.

## The IDs before the start

A handover's replay would also add a week of amounts to the totals, and an imported opening balance would count them twice. `processLookback` is a separate method, so that a processor which does not know about lookbacks does nothing, rather than everything.

The window is event time. The first plan took `now - window` for the end, which reads nothing from a topic whose last record is older than the window, although the next record can carry that old time. The search therefore finds each partition's latest timestamp, at first by lookups, and [now](start-at-transaction-marker.md) from its last records. Kafka's `MAX_TIMESTAMP` lookup would need one, but returns the timestamp of any bad clock, and cannot be limited to a time.

Kafka does not say which timestamps it has deleted. Only a retained record before the lookback proves it complete, so an idle partition whose records have all expired is refused too, until `--earlier-ids retained`.

## Wrong guesses

- All 61 first test runs started at the oldest record. `ControlView` had a default method, and `ControlReader` did not override it.
- The lookback cannot know whether its first record of an ID was a retry. Such an ID counts for up to one window too long, which was believed to err only towards a duplicate ([fix](lookback-extension.md)).
