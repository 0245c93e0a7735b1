# A reseed replaced a later state with equal input positions

**Found by** a simulation campaign, on ce286b94.

**How it showed.** In seed 500001809 (`VerifiedStateIsLastCommit`), commit 137 fired timers and closed windows with 35 results. After the changelog was recreated, a reseed from a disk at commit 136 replaced the one from a disk at 137, so those results would have repeated. In seed 500002518 (`RunbookStepsSucceed`), a second disk with the same state counted as diverged, and the task needed `--results-match`.

**Cause.** A reseed ordered states by input positions and stream time. Timers, windows and buffered stage records give results without changing either. `set-aside` recognized lost commits by positions alone.

**Fix.** At equal positions and stream time, the sequence number decides. An operator's commits add sequence numbers too, so the first one notes in the halt which commit's state the log has, and each reseed updates that note. `set-aside` also compares sequence numbers.

**Test.** `ReseedOrderTest`.

**Cost.** A disk that lacks only commits without results, such as sweeps, is skipped too if the log has lost one of them and has a later one. `--repeat-results` accepts it.
