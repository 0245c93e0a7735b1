# Failovers on saturated brokers

**Problem.** With 2,048 partitions on ten workers, six brokers on 14 cores needed 274 ms for an append. A kill then stalled some tasks for 51 s (worst 63 s), while the median wait stayed at 2 to 9 s. Three kills and returns need 1,230 acquisitions after the first 2,048; the run had 2,960, and over 20,000 warnings. 0.2.0 had stalled for 5 to 11 s.

## Causes

Found by reading the request path, in the simulation with long round trips, and in the logs of 1,024 partitions on three brokers that shared two cores.

| Cause | Evidence | Change |
| --- | --- | --- |
| A connection has one request in flight, and a leader confirmation took one request for every 128 partitions of a topic. So one turn of the queue was 16 or more round trips longer than the rest | 1,169 failures to "find the end" of an output in a start of 1,024 tasks | Checks that have waited for 20 ms share a request with all others within 1,024 partitions |
| The follower's check had 2 s, including its time in that queue. Its retry went to the end | The same | A response restarts the timeouts of the calls behind it |
| A batch ended at the first repeated partition | Reading | A filter skips the repetition |
| A call that found its connection busy for 200 ms dropped its coordinator, and lost its turn during the new lookup | Reading | The old coordinator stays in use meanwhile |
| A step of an acquisition had 10 s. The next attempt began with a tombstone, a claim and a barrier, and met the same step | 1,888 repeated claims in that start | Twice the failed attempt's duration |
| A broker probe had 600 ms, also in the worker's own queue. A standby with a shorter queue "reached" the broker, so a task moved, and the fence ended the session of all the others | In the simulation, a return needed 16 acquisitions for 5 tasks | The timeout follows the other brokers' round trips, and a cut or stall must outlast twice the median wait |
| An acquisition that had no leader epochs after 500 ms audited its results as after an election | In the simulation, five serial lookups instead of two: 5.0 s against 1.9 s at 1 s each | The wait grows by the time from the claim to the barrier, up to 2 s. Added after the run below |
| Each task logged each cause | 19 of 20 warnings | One warning for each cause |

## Result

The same shape on an idle machine with 32 cores, one run with every result checked and right. The earlier figures are from another day, on which an append took 274 ms; here it took 160 ms. The changes were not timed separately.

| | Before | After |
| --- | --- | --- |
| Steady p50; p99 | 2.3; 4.1 s | 1.4; 2.5 s |
| Longest wait after a kill | 51 s (worst of three: 63 s) | 6.7 s |
| After a second kill, 28 s after the first worker's restart | | 18.4 s |
| Acquisitions beyond the first 2,048 | 2,960 for three kills | 887 for two |
| Warnings | over 20,000 | 183 |

The second kill's tasks went in part to the restarted worker, which had not yet got its own back. A smaller run then showed a cause that fits: until a process had reached the group's coordinator, each acquisition asked by itself whether `__consumer_offsets` exists. With 150 ms for each response (`attest bench recovery --brokers 1 --partitions 384 --response-delay-ms 150`), 128 such requests held the queue for 19 s. Three restarted workers needed 70 s for their tasks, with 606 repeated claims. With one shared request they needed about 20 s, and repeated none. The large run has not been repeated. [handover.md](handover.md#a-restarted-worker-as-successor) has another cause of the same symptom.

The next run showed a second one. Three seconds after its owner's session had changed, and every two minutes, each standby sent an empty request on the connections for claims and for barriers, to keep them open. 128 standbys blocked both for 19 s. A barrier timed out, the coordinator's leader heartbeats stopped, and its healthy worker was declared stalled. At the full shape that is 13 round trips, on every worker that has just seen a failover. These requests are now shared too.

The first run also showed calls for any broker that timed out: they have no connection while all are busy, so no response restarted their timeouts.

## The floor, and what is still missed

A kill needs a report, a claim with the fence, a barrier, two lookups and one transaction. At 160 ms for an append, and with the steady median of 1.4 s for the transaction and its wait, that is about 2.5 s, against the measured 6.7 s. One traced acquisition of that run had verified its state after 1.2 s and committed after 2.7 s. The rest was not traced.

With one broker, 150 ms for each response, 128 tasks on each of three workers and the empty requests of standbys shared, two kills stalled for 10.2 and 10.3 s, and the returns for 7.7 and 8.1 s. The steady p99 was 1.55 s, and the machine had a load average of about 70. **That misses twice the steady wait.** All lookups for a broker share one connection with one request in flight. A count in that setup showed about twelve kinds, so a turn of the queue takes 2 s, and an acquisition with its first record needs three or four turns in series. Fewer kinds, such as one request for the check of the topic IDs, or a second connection would shorten each turn; neither was tried. A return took 100 s there, because each batch of handovers waits for the last.

## Three times the capacity

Four workers with a quarter of a core each were offered 3.4 times what they processed, for 20 s. They processed 43,800 events/s each (39,700 in the worst 5 s), and no task moved. The median task waited 14.9 s, and the worst 19.1 s.

The simulation showed the same spread: 34 to 51 s where 40 s is even. A task's turn followed its lag, but the input's end is known only from the last fetch. So the lag fell to zero as a batch was processed, and the turn to a quarter, while input kept arriving. With the lag as of that fetch, the waits were 38 to 47 s.

In an overload each stall's cause changes several times a second, and each change sent a heartbeat. In the model, 280 workers then sent 2,440 a second instead of the 1,250 that they share. Such a change now waits for the next regular heartbeat.

## Options not taken

| Option | Why not |
| --- | --- |
| Pages of 1,024 partitions always | A query confirms a leader too. Two concurrent ones would describe hundreds of partitions, at about 45 bytes each |
| `ListOffsets` with a debugging replica ID, which takes any set of partitions | It would change the proof in [deposed-leaders.md](deposed-leaders.md), and the leader's answer would still need pages |
| Several connections for lookups | A connection can have reached another broker under the same name, and the checks for that are per connection |
| A broker's own round trips in its probe's timeout | A slow path to one broker would no longer move a task |

## Wrong guesses

- That reading the request path had found every request that is not shared. A count by type in a real run found one in a minute, and missed the second because it covered only the connection for lookups.
- That random round trips of up to 700 ms would make a good test. They showed the false cut for one seed in four. `PeakFailureTest` gives one worker a longer queue instead, and fails at once without the change.
- That a small copy of the shape would do for figures. On four shared cores a commit took 3 to 8 s, which says nothing about the real one.
