# A reseed replaced a later state with equal input positions

**Found by** a simulation campaign, on ce286b94.

**How it showed.** In seed 500001809 (`VerifiedStateIsLastCommit`), commit 137 fired timers and closed windows with 35 results. After the changelog was recreated, a reseed from a disk at commit 136 replaced the one from a disk at 137, so those results would have repeated. In seed 500002518 (`RunbookStepsSucceed`), a second disk with the same state counted as diverged, and the task needed `--results-match`.

**Cause.** A reseed ordered states by input positions and stream time. Timers, windows and buffered stage records give results without changing either. `set-aside` recognized lost commits by positions alone.

**Fix.** At equal positions and stream time, the sequence number decides. An operator's commits add sequence numbers too, so the first one notes in the halt which commit's state the log has, and each reseed updates that note. `set-aside` also compares sequence numbers.

**Test.** `ReseedOrderTest`.

**Cost.** A disk that lacks only commits without results, such as sweeps, is skipped too if the log has lost one of them and has a later one. `--repeat-results` accepts it.

## Commits of different changelogs

**Found by** an independent model tester. After two deletions of the changelog while timers of one time fired, a disk that had missed the first recovery won in either order, and about 150 of 9,000 timers repeated. A test then showed that such a disk also replaced a commit of the current changelog.

**Cause.** A recreated changelog starts at sequence number 1, so the earlier changelog's disk had the higher number.

**Fix.** The note also names the commit's changelog. Between two changelogs, the one in which the task last ran wins; the repin's halt has its ID. If neither is known to be that one, as after a loss of the control topic too, the second disk is skipped with that reason, and `--repeat-results` accepts it. Continuing the sequence numbers in the new changelog was rejected, because it changes how every release's chain starts.

**Tests.** `ReseedOrderTest#diskOfTheLaterChangelogWinsInEitherOrder` and `#diskOfAnEarlierChangelogDoesNotReplaceACommitOfTheCurrentOne`.
