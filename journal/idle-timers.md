# Timers on an idle partition

## Problem

Only records advance stream time, so the last order of the night never times out. No result may depend on a worker's clock.

## Options

| Option | Verdict |
| --- | --- |
| A second kind of timer on the worker's clock, like a wall-clock punctuator | A fast clock fires early, and windows would still not close |
| Add the elapsed monotonic time to stream time | Depends on the worker's clock rate, and starts again at each failover |
| Append a tick record to the input | Exact and replayable, but needs write access to the user's topic, whose other readers would see it |
| The brokers' clock, when the latest fetch shows no lag | That response can be older than the reading. After a pause, a timeout would overtake the waiting record that cancels it |
| The brokers' clock, then a request for each input's high watermark (chosen) | A task that has reached those offsets has processed all that was written before the reading. An open transaction is below the high watermark, so it holds time back |

The result is an ordinary advance of stream time, which commits with the state. So the order of timers and their exactly-once
firing need no new code and no format change, and a closed window stays closed if the option is removed.

A task asks nothing until its first timer or window is overdue by the delay, so a partition with current input pays nothing.
It then sends at most four offset requests a second for each input. The tasks of a worker share readings of the clock.

## Why it is off by default

Time that has advanced cannot return. A producer that replays last week and pauses for a second finds the rest of its records
late, and the IDs before the pause expired. Without the option, the results depend only on the records.

The delay must also cover a repartition stage, because a task cannot see that another one lags, and the replication of a
record, which has its append time before it is below the high watermark.
