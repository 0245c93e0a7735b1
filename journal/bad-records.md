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
