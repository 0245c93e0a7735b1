# The changelog was never truncated

An independent model tester found three triggers.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| Workers restart more often than the truncation delay | Only the process remembered the delay | The attribute `truncation:` carries it, by the brokers' clock. A local file would not survive an ephemeral disk | `TruncationDelayTest` |
| An `UNTIMED` input that wrote a set is idle | Its entries never expire, and no sweep repeats them | The owner writes a snapshot once the set has retained 32 MiB and eight times the state | `IdleSetTest` |
| A canary once had a far longer window | Its first commit widened the buckets for good, and entries leave by whole buckets | The width follows the time that the set spans | `BucketWidthTest` |

A rebuild can now end inside a snapshot, which a truncated changelog had ruled out. Its plan would have skipped key-value changes, so it ignores such a commit's sections, and these snapshots need feature level 3.

**Cost.** A task pauses during its snapshot. Under frequent restarts, truncation takes up to two delays.

**Open.** Level 1 has no attributes. Buckets that are already wide stay so: narrowing them needs new digests for every run, and was not attempted.

A [later fix](late-truncation.md) concerns what this one left open.
