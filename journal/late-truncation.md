# Three more causes of a growing changelog

**Found by** developers: two as the limits of [the first fixes](changelog-never-truncated.md), and one from a simulated rebuild start that did not advance.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| Frequent restarts at feature level 1 | No attribute carries the delay | Each new process finds a commit whose append time is older than the delay, and deletes what that commit does not need | `TruncationDelayTest` |
| A far longer window at a set's first entry | The first buckets had that window's width | Beyond about an hour, the width follows the age of the oldest entry | `BucketWidthTest` |
| An invalid timestamp during a replay of old input | Its entry has the brokers' time, and stays live throughout the replay | The snapshot rule of idle sets also applies while stream time trails the brokers' clock by over a window | `IdleSetTest` |

**Cost.** At level 1, one fetch or a binary search per task and process. The search ends at the rebuild start, so frequent restarts can retain two windows. A replay can pause for a snapshot.

**Buckets that are already wide** stayed open for a release, on a wrong premise: that narrowing needs new digests for every run. A run stores one digest per bucket, which can be summed but not split. But only buckets with entries need to stay whole. When the window has shrunk, a commit now records a boundary above the highest timestamp. Buckets below it keep their width, and later ones are narrow, so the old entries leave one window later and no run is rewritten.

The first sketch dropped the boundary once the floor had passed it. A lagging copy's old run would then have had a bucket that contains the floor, and its expired entries would have counted. So the layout keeps the boundary and counts the narrowings. That costs 7 bytes in each commit, only for a set whose window has shrunk. `BucketWidthTest.copiesAgreeWhileTheWindowChanges` changes the window at random across replays and rebuilds.
