# Timers of feature level 2 fired early at level 3

**Found by** a test of an independent model tester's lead: a timer that a stage had scheduled at level 2 fired before the stage's earlier records. An independent tester showed it after an upgrade from 0.2.0: a paid order got a reminder. With an `UNTIMED` source it was a bug of [another fix](depth-0-handlers.md).

**Cause.** Level 2 does not record which input writes a store, so its timers and windows had depth 0 until the next write.

**Fix.** They have the lowest depth whose records advance stream time, which is what fired them at level 2. That is depth 1 if no source of depth 0 is timed. With both a timed and an `UNTIMED` source it is depth 1, until a timed record reaches the time of such a timer or window.

**Tests.** `MissingEvidenceTest`.

**Cost.** None.

**Open.** [Lookups](depth-from-lookups.md) now take precedence over this rule. Without them, and with a timed source, either depth can be the writer. Depth 0 lets that source run ahead, as at level 2, until the store's next write. A higher depth would make the source's own timers late, which were right at level 2. For the same reason, the timers of a second stage have the depth of the first.
