# Dropping and migrating stores

## Problem

A definition could only grow. A stored name has every parameter that its bytes depend on, so an added time to live or another grace period was a missing store, and the worker was refused. The only way on was a new application, without state.

## One mechanism

Each of these changes already gives the store another stored name, and `withVersion` does the same for a new format. So each is a move of entries from one store to another, through the task's ordinary commits. The store, the changelog, standbys and snapshots needed no change. A drop is a move to nowhere.

| Option | Why not |
| --- | --- |
| Convert in place, behind a cursor | A write ahead of the cursor must be told from an old value, which needs a version in every entry |
| Pause the task until all entries have moved | Exact and simple, but all tasks stall at once for as long as their state takes to rewrite, and queries fail |
| Convert in each copy's merges | Standbys would run user code, and the digests of the commits would no longer match |
| **Read through to the former store** | Chosen. A write deletes the former entry, so no key is in both, and no result depends on how far the move is |

The price is a second lookup for each access, and a conversion for each read of an old entry, until the former store is empty.

## When it applies

The switch is the agreement that a rollback of a store already used: all workers, and no absent one that has the store. A majority would keep more capacity during the deployment, but a rollback after it loses data. A worker that drops an output waits too, although it could run, because a canary would otherwise leave gaps in that output.

The switch needs a time for an added time to live, for the entries that had expired, and for the windows that had closed. Without the last, a longer grace period emits a window twice. It is the store's time at the last commit of the old version, so a query can compute it before the first new commit, which then keeps it.

Only a store that was in use until the switch can be migrated. One that a rollback removed has missed records.

## Wrong guesses

- The builder first compared the two definitions with `equals`. `Serdes.String()` returns a new object each time, so 17 of 20 tests were refused.
- The test's model cannot tell the time of the switch from the results alone: a commit can have the stream time of a record that it has not processed. It accepts either of the two times.
- A model tester wiped one worker's disk, and later deployed a migration. All tasks stopped, because the former disk counted as an absent worker with the old version. The simulation had hidden that by removing absent workers itself. The coordinator now removes a member when exactly one other member has its name and runs. Counting the workers instead cannot tell this from an outage in the middle of a deployment.
