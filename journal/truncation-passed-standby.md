# A slow standby was wiped without end

**Found by** a simulation campaign on 6091e0f1: seeds 400000469, 400002763 and 400004923 failed `PlacementSettles`.

**How it showed.** With a truncation delay of 0 or 500 ms, each transfer or replay of a standby ended with its commit below the log start, so the copy was wiped and began again. With the default delay, another standby replayed 8 commits in 380 s.

| Cause | Fix |
| --- | --- |
| The owner truncated the changelog whatever its standbys had read | It asks them for their first needed offset over the peer network, and truncates no further. An offset that has been due for an hour is deleted regardless |
| A standby flushed memtables of the owner's size, so it never gained on an owner whose flushes limited its commits | A standby accepts twice as much before it waits for a flush |
| A transfer of corrupt files was repeated at once, and paused the replay again | The replay first gets as much time as that transfer took |

**Tests.** `SlowStandbyTest`, `CheckpointPolicyTest#standbyAcceptsTwiceTheMemtableOfAnOwner`.

**Cost.** A new peer service, and one request to each standby per truncation. The changelog can be kept for up to an hour longer, counted anew by each owner's process. A standby can hold 64 MiB of memtable instead of 32, within the same budget.

**Limits.** A standby that does not respond, has no peer port or runs 0.2.0 defers nothing.

**Not fixed at first.** Some runs with memtables of 200 bytes and a slow disk still exceed the timeout, among them 400004923 on 6091e0f1 with these fixes. Its standby is no longer wiped. It loses 140 s to two corrupt transfers, and then replays 2.6 commits per second while the owner adds 2.3. Both 400004923 and 500003795 fail on 1a01c629 too; in the latter, a standby replays 1.0 commits per second against 1.3, and nothing is wiped after 150 s. The timeouts are unchanged. `SlowDiskStandbyTest` showed it. Both disks are equally slow and every transfer is corrupt, so the standby replays about 9 offsets per second while the owner adds 8. It catches up at once with intact transfers, and by replay after the load stops.

**Fixed later.** The factor of two was a wrong guess at the owner's lead: a store below its limit accepts a commit of any size, so an owner's flush can hold far more than its limit. No constant is safe. A standby now accepts twice the size of its last flush, up to 256 MiB and within the memory budget. Its flushes grow for as long as they limit its replay, and shrink as soon as they do not. `SlowDiskStandbyTest` passes unchanged. The seeds named here were not replayed, because the simulation has changed since. A disk whose *bandwidth* is below the owner's write rate cannot hold a standby under any policy.

**Withdrawn.** A wipe resets the backoff of transfers, which helped to keep the loop alive. Keeping the backoff changed the result of no directed test.

**Seed 2185 on b0689160** also fails `PlacementSettles` with a standby that has not caught up. Placement does not oscillate: two tasks change their owner in the last 300 s. Three workers hold 24 copies each, with a memory budget of 32 KiB and up to 300 ms per background job, so owners wait for their disks throughout. One worker receives 15 checkpoints, of which 8 are corrupt, because the simulation's bit flips continue after the faults have ended. A transfer pauses the replay, and its wait for local jobs has no timeout. Task 2 applies nothing for 204 s, and its transfer gains 7 commits. It then replays 0.9 commits per second while the owner adds 0.55. No fix has been tried. The candidates are a limit on concurrent transfers that keeps the other copies replaying, and the cancellation of a transfer that has outlasted the estimated replay.
