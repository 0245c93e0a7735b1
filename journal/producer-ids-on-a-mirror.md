# The former cluster's producer IDs halted a task on a mirror

**Found by** an independent tester. After a move to a mirror, another producer committed a record to the output. The next acquisition halted for lost commits.

**Cause.** Each cluster assigns producer IDs from 0, and the mirrored control record 58 named that producer's ID as a session's.

**Fix.** The record holds the changelog's topic ID, and counts only for that changelog. No release has the earlier layout.

**Test.** `LostCommitsTest#producerIdOfTheFormerClusterIsNoEvidenceOnAMirror`.

**Cost.** 16 bytes for each record.
