# Five model testers on the first fixes

Three model testers had about 70 minutes each on 0e3b15c5, with real brokers and unchanged programs. Two more had 25 minutes on the resulting fixes, at 26a62e48. Each find repeated. [Later testers](testers-of-the-release.md) ran the release.

| Part | Finds | What held |
| --- | --- | --- |
| The core | 2 stalls: [full disks](full-disks-deleted-copies.md), [imported totals](import-of-totals-on-a-slow-disk.md) | 480,868 results and 6,680 answers of queries under 164 faults, with an upgrade from 0.4.0 and its rollback. Latency was not checked |
| The operator's tools | 7 wrong results or kept erased data, and 1 needless plan | 49 random steps. A failover and failback with S3, MirrorMaker 2 and four erasures. Erased totals left the decoded disks, changelog and snapshots within 30 s, with shortened intervals |
| The library | 10, all in plain use, one of them [a regression at the upgrade](windows-combined-at-the-upgrade.md) | 93,510 results beside 0.4.0 under 12 faults; 12 deployments that changed stages |
| Fixes of recovery | 3, all in [erasures around an export](erasure-after-an-export.md); one was new | 20 random steps; stops of all workers under load |
| Fixes of the library | 5; one was new, in [table joins](row-of-a-timestamp.md) | Switches of grace periods under load; extractors with skewed partitions |

Nearly every find combined two features, or was a deployment. The crash protocol again gave no wrong result. The README lists what is still open.

## Not tried

Wrapped keys, low disks, handshake floods and preflight's refusals after their fixes. The new ACL, withdrawn takeovers, `in_total`, forks and the final check with damage. A DSL job's rolling upgrade after its fix, except by its author. Restores with a table's row history.

## Leads, from reading only

All were examined before the release, and all but one needed a fix.

- `StartSearch.addExtension` keeps no margin while the log start is 0, so retention's first deletion could halt a task. [Fixed](lookback-extension.md).
- A cut-over drops the old application's pending erasure request, and `erase` is not refused during its replay.
- A closing worker's last audit checkpoint is not guarded against a successor's claim.
- `Importer.sendFiles`: an old refusal can fail a valid resumed import once.
- With `min.insync.replicas=1` on an input, one unreachable follower can fail its offset lookups. [That is needed](deposed-leaders.md).
- `export` does not check `SkippedInput.isPending`.
- `KeyMoveCheck` reads only 16 tasks. A changed `Partitioning` of a topic that the job writes and reads is in no definition.
