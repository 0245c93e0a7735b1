# Commit latency on a shared core

**Problem.** With `commit.interval.ms=5` the median wait was 35 ms against a floor of 10. At 400,000 events/s the p99 was 459 ms against about 130.

## Short intervals

Below 50 ms a thread fetched every 25 ms, whatever the interval, and a producer waited a fixed 15 ms before it began its next transaction. Now every interval has one fetch for each commit, and the wait takes at most half of the time in which the producer is unused.

## Background jobs

On a one-core worker, the half seconds in which the task thread waited longest for its core had 50 to 290 ms of flushes and merges, or 60 to 215 ms of compilation. A job now pauses from the end of a commit's fetch until its batches are sent.
