# An end offset from a deposed leader

**Problem.** A leader that has not learned of its successor reports an old end offset. A `PRIORITY` input without `createBarrier` trusted it, and so did both lookups of a query.

| Option | Verdict |
| --- | --- |
| Require `createBarrier` | Breaks programs, and needs the ACL Write on an input |
| An aborted transactional record | The same ACL, about four replications per fetch, and `read_uncommitted` readers see it |
| The leader epoch in `ListOffsets` | Already sent. It proves nothing if client and leader are both behind |
| Ask every replica for its epoch | One dead follower fails all queries until it is fenced |
| **Ask enough followers** | A successor's acknowledged record is on `min.insync.replicas` replicas, so with 3 and 2, one follower suffices. Two more round trips, not timed |

Offline replicas are not asked, unless they are eligible leaders. The test uses the virtual cluster; a real deposed leader was not tried.

**An input with `min.insync.replicas=1`.** A model tester noted that one unreachable follower then fails its offset lookups, until Kafka fences that follower. That wait is needed. Asking only one follower was tried: with the leader and that follower both stale, the lookup gave an old end (`ProtocolFaultIT#endOffsetWaitsForEveryFollowerThatCanBeTheSuccessor`). Workers already warn of that setting.
