# A cut-over that was repeated with another group lost results

Found by an independent model tester. The first run named a wrong group, the second the right one, and 2,601 payments got no result.

**Cause.** The tasks had replayed up to the first group's offsets, and a replay's end never decreases. The command compared a group only with the snapshot.

**Fix.** It advises keeping the old system running until that has passed the replay, and refuses a takeover below it, also without a group.

**Test.** `TakeoverIT.groupThatTrailsTheReplayOfAnEarlierRunIsRefused`.

**Cost.** Results pause for one more read of each task's last commit.
