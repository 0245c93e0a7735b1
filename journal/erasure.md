# Erasure

## Problem

Totals never expire, so a merchant's request for deletion had no answer except `attest reset`. A plain deletion is not enough: a restore replays the input from an earlier snapshot and compares the results, so it would revive the totals, or halt at the first later result.

## The request

| Option | Why not |
| --- | --- |
| An entry in the import topic | Only the payments job has one. The merchant ID would stay there in the clear, and a replay orders imports only approximately |
| The key in a control record, and a handler in the application | The replay needs the key too, so the tombstone could not be a hash |
| **A hash, and a scan of the keys** | Chosen. The first application and the replay are the same code, and no new record has the subject |

The price is one SHA-256 for each key of the erasable stores, in every task. The payments job has one key for each merchant and currency, and its IDs are not scanned. A scan beside the processing would have to watch every write, and was not built.

All tasks scan, because `any` and old state can put a merchant anywhere. Only those that deleted something keep a tombstone, so tombstones grow with the erasures and not with the 2,048 tasks.

## The order of the steps

The task commits, then writes the tombstone to the snapshot store, then to the control topic, and then reports. Writing the tombstone first would let a fenced owner publish a position that its successor has passed. The owner publishes, not the command, so a killed command leaves no erasure without a tombstone, and needs no credentials for the store. If the changelog is lost between the commit and the publication, the call has not returned. A replay with later results of the subject then differs, and halts.

A task that found nothing commits that too. Otherwise its successor would apply the request again after the call had returned, and delete later payments. The commit keeps the request's ID until the request is removed and no other claim exists, so that a successor with an old view cannot take it for new.

The store `#erasures` is added only when a task first needs it. A store in every task would add a section to each commit, and an acquisition to each upgrade.

## Leaving the disks

A deletion is one more entry in a new run, and an idle store never merges. In the test, 1,000 other totals kept the erased one in the oldest run. Each copy now merges all runs of its key-value stores when `#erasures` grows. The manifest has no flag for that, so each opening of such a copy repeats the merge if the store has several runs.

## Leaving the changelog

Without snapshots, the total stayed in the changelog for longer than the documented window. `ErasureTest` allows 120 s for a window of 60 s, and failed after an unrelated change of timing. I suspected the audit, but its offset followed the rebuild start within 2 s. The totals' sweep held it back: a sweep was due only after new data of half the store's size plus the slack, so it ran from second 91 to 119.

An erasure now makes a sweep due at once, or after the one in progress. The same run truncates at second 65. Each erasure therefore writes its task's key-value stores to the changelog once more, within the [sweep budget](sweep-budget.md).

At first the request was only in memory, so a restart lost it, and a sweep advanced only with input. Both weakened the documented bound. The sweep state of the erasing commit now counts the sweeps that must still end: one, or two if one is running. The task commits until that count is 0.

| Rejected | Why |
| --- | --- |
| Repeat the request at each opening, like the merge | A sweep for every restart |
| Restart the running sweep | Frequent erasures would let none end |
| The commit's sequence number in the tombstone | A restore begins a changelog with other numbers |

## Limits

- A record in a repartition stage precedes the call, but reaches its task after the erasure. That needs one round for each stage, so such applications are refused.
- A mirror has other offsets. The first version applied the erasure there once the task had caught up, so a payment after the erasure could get a result with the erased total. It now precedes the first record that is later than its stream time, which no record before it can be.

## Independent test

A model tester ran 5 erasures under load, with kills and a growth of the input. It then deleted all disks and internal topics, and restored an older snapshot. All 38,022 results were exact.
