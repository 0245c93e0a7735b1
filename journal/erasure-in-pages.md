# A large erasure is deleted in pages

A model tester erased a customer with 3 million entries on workers with a heap of 512 MB. The owner ran out of memory, then the standby, and both again after each restart.

## Cause

The scan kept every matching key on the heap, and one step staged all deletions for one commit.

## Fix

The scan deletes what it has found whenever that reaches 1 MiB, counted with 256 bytes for each entry, and commits follow as for input. Each such commit names the unfinished erasures and their positions in a field. Any successor, also after a rebuild or a restore, scans again before its first timer or record, even if the request is gone. Queries, `attest get` and exports refuse such a commit. The last page writes the tombstone, so a tombstone still means that the erasure has ended. A smaller erasure remains one commit without the field.

The successor starts its scan at the first key, instead of a stored cursor. That costs one pass, and keeps the subject's keys out of the commit headers.

Release 0.4.0 would ignore the field, so pages need feature level 5. At level 4, an erasure of up to 64 MiB by that count is one commit. A larger one stalls its task with `UPGRADE_PENDING`. Going on without it would have moved the erasure behind later records.

## The pause

One task had 10 million entries of one customer, 521 MB on disk. The worker had a heap of 512 MB, and shared three cores with the broker and a build. Each time includes the start of the command.

| Erasure | Time |
| --- | --- |
| Of an unknown subject, which only scans | 9 s |
| Of all 10 million entries | 49 s |

[A benchmark](../experiments/erasure-pause/README.md) then filled one task with 100 million entries, 6.3 GB on disk, on the launcher's heap of 1,200 MB. It ran once, on 4 cores of a machine whose other cores were saturated. Each subject but one has 100 entries, and adjacent keys of one subject now share a hash.

| Erasure | Pause of the task |
| --- | --- |
| Of an unknown subject | 19 s |
| Of 100 entries | 20 s |
| Of 10 million entries | 56 s |

That run also showed a wrong diagnosis: the scan's commits advance no position, so the task reported `COMMIT_PENDING`. It now reports `RESTORING` and names the erasure (`ErasurePositionTest.longScanIsReportedAsAnErasureAndMovesNoTask`). We expected that stall to move the task to a standby, which would begin the scan again. In the simulation it did not.

The scan hashes every key because a tombstone has only the subject's hash. An index by hash would add a write to every new key, and was not built.

**Tests.** `ErasurePositionTest.successorFinishesThePagesBeforeItsFirstRecord`, `noReadSeesAPartOfThePages` and `erasureThatExceedsOneCommitWaitsForFeatureLevel5`.
