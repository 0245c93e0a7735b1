# A commit without results hid lost ones at feature level 3

**Found by** a review of the protocol, and shown in the simulation. An output lost a result, the task's last commit had only an import, and the next owner found nothing.

**Cause.** Level 3 has no audit checkpoints, so a new owner audited only the last commit.

**Fix.** It audits from the last commit that has results, among the last 65. An output loses only its tail, so that commit stands for the earlier ones.

| Option | Outcome |
| --- | --- |
| Audit the whole changelog | Not built. Nothing at level 3 records that an election is audited, so every acquisition would read it |
| Write checkpoints at level 3 | Not built. An owner of 0.3.0 neither renews them nor keeps the records that they need |

**Test.** `Level3PlanTest#newOwnerFindsALostResultBeforeTheLastCommit`.

**Cost.** At level 3, an acquisition reads further back if the last commit has no results. It was not timed.

**Limit.** Results in another partition, results after the loss, or more commits still hide it. Level 4 has no such limit.
