# Three more causes of a growing changelog

**Found by** developers: two as the limits of [the first fixes](changelog-never-truncated.md), and one from a simulated rebuild start that did not advance.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| Frequent restarts at feature level 1 | No attribute carries the delay | Each new process finds a commit whose append time is older than the delay, and deletes what that commit does not need | `TruncationDelayTest` |
| A far longer window at a set's first entry | The first buckets had that window's width | Beyond about an hour, the width follows the age of the oldest entry | `BucketWidthTest` |
| An invalid timestamp during a replay of old input | Its entry has the brokers' time, and stays live throughout the replay | The snapshot rule of idle sets also applies while stream time trails the brokers' clock by over a window | `IdleSetTest` |

**Cost.** At level 1, one fetch or a binary search per task and process. The search ends at the rebuild start, so frequent restarts can retain two windows. A replay can pause for a snapshot.

**Open.** Buckets that are already wide. Narrowing them needs new digests and labels for every run, and was not attempted. A run stores one digest per bucket, which can be summed into wider buckets but not split, so stored runs could not be verified against a narrower layout without a migration.
