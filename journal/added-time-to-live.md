# An added time to live expired a whole store

A model tester added a time to live of 30 days to the store of an `UNTIMED` input. 198 of 200 entries expired at once.

**Cause.** The time to live counted from the task's stream time, which such an input leaves at 0. The store's first write then gave it a current time of its own.

**Fix.** It counts from the clock if that is later and an untimed input can write the store, or no record has had a valid timestamp. Waiting for the store's first own time was rejected, because the background move needs the time before any write. `StoreFormatTest` shows it.

**Cost.** In a job with an untimed input that has no `uses`, the migrated entries of any store can live longer, by the lag of event time.

A lead of the same tester was true as well: a dropped store's own time stayed in the commits, so timers that later took its name never fired. A task now forgets it.
