# Undoing a failed record

## Problem

A processor can throw after it has written to a store and an output. The write buffer holds up to 100 ms of other records'
writes and has no savepoints. Everything before the record must still commit, and none of the record's own writes.

## Options

| Option | Cost of a good record | Cost of a bad record |
| --- | --- | --- |
| Drop the open layer, rewind the inputs to the last commit, and skip the record the next time | None | A new fetch and up to 100 ms of repeated work, side effects included |
| An undo log | A read before each blind write | Constant, but the windowed set has no removal |
| Hold each call's writes above the buffer, and apply them when it returns (chosen) | Below | Constant |

Rewinding was the first plan. It was not built: a topic full of bad records would have advanced by one record per fetch, or
needed a second mechanism for that case.

The held writes are one key or pair in two fields, and move to a map only with a second write or a scan. With
`LibraryBenchmark` on a loaded machine, three runs at the same time, a payment took 930, 1,083 and 1,100 ns with this layer
and 975, 1,088 and 1,049 ns with direct writes: no measurable cost. A stream in which every record throws and is
dead-lettered takes 1.4 µs per record.

The layer is also the one place where user code reaches the store, so it remembers a failed read. A processor that catches
the exception and carries on can then not turn a damaged block into an absent key.

## Checks

Applying instead of discarding the held writes fails `BadRecordTest`, forgetting the failed read fails `StoreFailureTest`,
and a scan that ignores the held writes fails `KeyValueStoreTest`.

## Retries

A processor that threw for one second halted its task until a restart, or sent 1,000 valid records to the dead-letter topic.

| Option | Finding |
| --- | --- |
| Halt at once, and acquire again for each attempt | A claim, a barrier and a reopened store for a failure of milliseconds |
| Retry in place for ever | The task stays `RUNNING`, so alerts on `HALTED` stop firing, and it never sees a raised `max.message.bytes` |
| In place for 5 s, then halt between attempts (chosen) | Both properties are kept |

Retrying every record for 5 s would limit a topic of bad records to 0.2 records/s. A long outage and a run of bad records look
the same from inside, so no rule separates them. A throw site that has failed for 5 s now counts as permanent while it recurs,
and only the exception's type protects a longer outage. Messages are not part of the signature, since they quote the record.
`IOException` is not retriable, because JSON parsers throw it.

A `StackOverflowError` can arise inside a store call and leave a cache half updated. Catching it like any exception was
therefore unsafe. The task now drops its uncommitted work, reopens the store, and removes that record without another call.
The first design kept one such removal and livelocked on paper with two bad records in one commit: the second discarded the
removal of the first. A task now commits after each removal before it goes on.

An operator's decision applies before the Serde runs, so it also works for a record that hangs or ends the process. It names
the topic ID, so that it cannot skip a record of a recreated topic.

## Calls that never return

A hanging call blocked every task of its thread, and then those of each next owner.

| Option | Finding |
| --- | --- |
| Interrupt the thread | Closes the store's file channels, and ends neither a loop nor a socket read |
| Exit, and remember the record | The record still takes down a worker, and a user's own JVM |
| Call user code on a second thread | Two context switches for each slice |
| Give the loop to a new thread (chosen) | One volatile read for each store access and call; not measured |

The control thread sets a flag and then takes the hanging thread's stack. If that is in user code, the thread must pass the flag
before it reaches the runtime again. The timeout is twice the progress timeout, so that a hang which is local to one worker
is first cured by the move. A hold on the control topic then protects later owners, and restarts. An endless loop that uses a
store ends at its next access, and looks like a slow call that has returned, so a record is retried only once.
