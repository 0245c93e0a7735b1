# A lost claim left its owner unfenced

**Finder:** an independent tester of the core.

**Symptom:** the control topic lost its tail with the claim of a paused owner. The successor fenced nobody, both committed
the same input, and the changelog forked.

**Cause:** only the control topic named the sessions to fence.

**Fix:** barriers and commits carry a leader epoch of the control topic in which their claim was live, and barriers name their
session. After its barrier, an acquisition or `attest recover` fences the writers of the last commit and of later barriers
whose epoch differs from its own. It then repeats the barrier and the check (`WriterFence`). A commit's session is found by
its producer ID, which also covers commits of older releases.

**Tests:** `LostClaimTest`, `models/claims.pml`.

**Cost:** 17 bytes per barrier, and about 5 per commit once the control topic has had an election. While a task has no commit
since the latest election, each acquisition adds a lookup, fences and a barrier. A planned move then ends the previous
owner's session once.

## Still open

The changelog does not name a session that has rotated its ID since its last commit, one of 0.1.0 or 0.2.0 that has only a
barrier, or one whose barrier is lost too. The owner does not read its changelog, so the task halts only when a standby or
the next acquisition reads the fork. `ROTATE_WITHOUT_RECORD` and a `@KnownBug` test show the first case.

| Option | Finding |
| --- | --- |
| Fence only the last commit's writer, or only earlier epochs; omit the second barrier or check | Spin finds a fork for each |
| Append a barrier at each rotation | Not implemented. A later commit on the old ID hides it, and `TearCheck` takes a barrier as proof that earlier transactions were checked |
| Refuse the commit request if the record's offset shows a gap | Not implemented. Anchors, late markers and withdrawn barriers leave gaps in a healthy log, so the producer would have to read the gap during its transaction. This would cover the first two cases |
