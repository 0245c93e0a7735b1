# A changed store blocked every restore and failover

**Found by** a model tester on real brokers.

**How it showed.** After a store had once been migrated, dropped or rolled back, the loss of the changelog and the control topic halted every task for good, even with intact disks. A store that was dropped after the snapshot and added again returned with its former entries: 1,021 instead of 21. A failover was refused without a way on, or ran on an empty store if only the waiting region had added that store twice. After a longer window, it was refused for as long as an earlier snapshot was retained.

**Cause.** The stored name of a store depends on the history of definitions, which only a repin restored. A failover compared the stored names of two histories, and did so for every retained snapshot.

**Fix.** Every path [restores the history](state-context.md). A failover checks only the snapshot that it selects, and accepts a longer window. A waiting worker runs that check on each snapshot that it loads, and reports a failure as the stall `UPGRADE_PENDING`.

**Tests.** `StateContextTest`. A disk and snapshots that release 0.4.0 had written after a migration were also recovered, restored and failed over on real brokers.
