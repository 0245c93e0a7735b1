# Upgrading and removing ordered stages

## From depths to logical time

**Problem.** A task of 0.3.0 stops with a stream time for each depth, records in its buffer, replaced table rows, and unread stage records whose header has no logical time.

| Option | Result |
| --- | --- |
| Keep the depths for a rolling upgrade | Rejected: 3,000 lines stay, with their twelve wrong results |
| Require empty stages | Rejected: a crashed job could not be upgraded, and the producers would have to pause |
| **Stop all workers, and let each task convert its state before its first report** | Chosen. No watermark exists before all reports, so none precedes a converted or unread record |

The conversion uses other key kinds of the same store, and the old attributes stay until its end, so it can commit and crash anywhere. A caller whose depth was not confirmed starts at the lowest time: too high a time would close windows early.

Two cases were not in the design:

- **A new record could overtake an old one of its task.** 0.3.0 kept a task's order at the receiver, as the largest timestamp so far. The sender never stored that value, so an `UNTIMED` source would continue below it. The receiver now keeps it for each sender, and raises that sender's new records to it, until a later record is processed. Starting every source at the highest time of any task would be simpler, but would make a lagging task's backlog late.
- **A paused worker of 0.3.0 counts as absent.** If it resumed, its barrier would trust the group offsets of new workers, which no longer name buffered records. I found that by reading, and did not reproduce it. A starting worker now fences the older sessions first.

**Fixtures.** `attest-testkit/src/test/fixtures` runs the classes of 0.2.0 and 0.3.0 on their own simulated cluster, where a crash can be placed just after a commit. A real broker cannot be given its old topic IDs again. `StageUpgradeTest` continues from them, and compares every result with an uninterrupted run. All 14 passed at once, which proved little:

- Without a grace period, a window's result has the timestamp just before its due time, so ignoring the header's due time changed nothing. The windows now have one.
- All waiting records fitted into one slice, so no crash could fall inside a conversion. The records are now padded.
- 0.2.0 once wrote a wrong join itself, before the upgrade. Its input is now spaced.

Eight mutations of the conversion now each fail the test. One run on three real brokers killed one worker of 0.3.0 and paused the other under load, upgraded, resumed the paused one, and killed a new one. Its 4,959 results equalled those of a new application on the same input.

## Removing a stage

The [former drain](drain-order.md) searched for a common timestamp in rounds. It [timed out](drain-timeout.md) on constant or skewed timestamps, and a filtered outlier misled it. Now the last worker freezes its tasks, takes the highest time that any has reached, and lets all run to the next round. Floors raise further records with that timestamp to that round, so constant timestamps end too. A stop only delays calls, so it cannot change their order, and needs no running worker of the older version as a reason.

The design had no freeze. Without it, a task's uncommitted calls could already be past the chosen time.

The coordinator's check for unread records stays, because the last worker can crash. So does the drain of unordered stages, which have no time to stop at. A feedback stage with a delay can still hold records after the stop, and a floor still waits for the brokers' clock and the maximum delay; the producers must then pause.
