# A declared graph and logical time replace the depths

**Problem.** 0.3.0 inferred each stage's depth while it ran, and polled offsets for progress. Twelve known wrong results came from that, and one ordered stage waited 1.6 s.

**Decision.** Callers that share a store form an operator. Each call has a key of logical time and caller index, and an operator makes the call with the lowest key once no input can supply a lower one. A Python model of the rules came first. In its first run the Java engine failed 53 of the test kit's 608 cases. Thirty were fixed in the product or followed a removed refusal; the other 23 tested behavior that the design changes. A separately written sequential specification found no difference in its first 400 seeds for jobs that declare their uses.

## Departures from the model

- **Ties in a stage** use the index of the sending call, not of its operator. The order then needs no graph, so an assumed or learned edge changes no tie.
- **`MERGED` sources come first** among equal times. With plain declaration order, a source that was added before a table missed the row of its own timestamp, which the manual had promised.
- **Records wait in their fetched batches.** The task commits the position of the oldest, its read offset and the highest processed key, and skips by key after a restart. A record below that key, or without a header, cannot be classified so, and is spilled with all before it. Watermarks are not committed.
- **Uses are checked, not only lookups,** because two callers can share one handle.
- **`advanceTimeWhenIdle`** first raised every floor with the clock, so each idle task committed four times a second. Now a task with a due handler reports the clock as its highest time, and the ordinary floors follow.

## Lookups in each call

The plan was to learn an edge at its first use, and to halt if its order is lost. The guess that this halt would be rare was wrong: about twenty cases that 0.3.0 passed halted, because the first user of a store ran through its backlog before the second made a call. Three waits fixed them, and change no call's time:

1. A source with a store interleaves with the sources whose factories looked up nothing.
2. An operator with a store waits for the first record of such a stage.
3. All operators wait for stored timers whose scheduler is unknown.

Rejected: rehearsing a record through all stages in one task, which calls user code with another task's keys; and refusing every factory without a lookup, which breaks many programs and still misses partial lookups.

**Replaced.** A use that first appeared in a later call could still halt after a result in the wrong order, so [every use must now be declared](declared-uses.md).

## What failed

- Each task derived its assumed edges from what it had learned. Two tasks assumed opposite edges between two stages, and both watermarks stopped. The assumptions now follow one ranking of the declared graph.
- An untimed source held a watermark back while it waited for a source that waited for that watermark. Wait 1 now skips such sources.
- A lost input position halted a task only if it recurred at the same commit. An ordered task commits a report at each start, so it restarted without end, at 3,006 commits in one test. The check now compares positions.
- A send budget in bytes alone allowed one record for each watermark with a small write buffer. It now allows at least 15.
- After a stage lost its tail, a rewound sender wrote records with old times at the reused offsets, and the reader skipped them as processed. Generated damage found it. The committed range now has the leader epoch of its end, and a record of a later epoch is new.

The [CPU time](stage-cpu.md) has its own entry.

## A source behind its operator

The damage simulation found an overdue timer that waited for further records (3 of 8,000 seeds had this or the next finding). A fetched record with a high timestamp had let the other inputs pass, and Kafka then deleted it unread. Its successors had times below the operator's, and so below that of the timer. An added source does the same. An overdue handler now precedes every input (`OverdueTimerTest`). Raising the source's floor was rejected, because `requireDeterminism` would halt at each of its records.

The other finding was the oracle's: such a successor runs at the time of the last handler, which no record has. The oracle now accepts that one time after damage.

## Why `requireDeterminism` is off by default

It turns a record that arrives later than `maxDelay` into a halt. No default delay bounds every producer, so it would stop healthy jobs: with timestamps up to 3 s old and the default delay of 0, a model tester's run had 633 late records instead of 358, and would have halted at the first. Without the switch each record is still processed once, and a metric counts the delayed ones.

## A floor that no commit had

One random job gave another result in the test driver than under faults. Its source shared an operator with its only stage, so its floor changed no promise, and nothing caused a commit. A crash then lost the floor, and a late record ran at its own time. No committed call had used that floor, and the record was beyond the maximum delay, so both results were permitted. But a crash of an idle job changed a result needlessly. A raised floor now causes a commit (`CommittedFloorTest`). In other jobs a promise already did.
