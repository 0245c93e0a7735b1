# A lost tail that no disk has

**Found by** an independent model tester. After the worker and the broker were killed and the changelog lost its unsynced tail, the task got the verdict `REUSE` and gave 310 results for 210 payments. The consumer group held offset 200 while it resumed at 100.

**Cause.** Only disks were compared with the log.

**Fix.** An acquisition compares two more sources with the last commit.

- *The group.* Each offset's metadata names its commit. An offset that an operator resets has none, and stays harmless.
- *The output,* because the group lags by a second. Each commit has a record header with the end of the task's earlier results. A transaction after it that committed, belongs to one of the application's transactional IDs and has no batch in the changelog, was lost. A baseline in the control topic stands in for the header before a task's first commit, and after one of an operator or an earlier release.

A late reply can show a later owner's commit. So a finding counts only after the copy has read up to a high watermark that was requested afterwards. The group is read [after the fence](replaced-receipt.md), during the barrier's append.

`resume` writes a baseline of a new generation, which supersedes earlier offsets. Overwriting the offsets would not do: a delayed request of the old owner can restore them.

| Rejected | Reason |
| --- | --- |
| Commit the offsets in the transaction | Every transaction of every worker would pass through one partition of `__consumer_offsets` |
| A header on each result | Results have exactly their input's headers |
| Order the two logs by their markers' timestamps | A wrong broker clock would halt a healthy task |
| A tagged field in the commit record | Format version 1 has none, whereas every release ignores a record header |

**Tests.** `LostCommitsTest`, and the simulation's damage `LOST_TAIL_WITHOUT_CHECKPOINT`.

**Cost.** About 14 bytes per commit. An acquisition needs the group's coordinator and the output's leader, and one more fetch after its barrier; the time was not measured.

An output partition that tasks share needs [other evidence](shared-output-loss.md).
