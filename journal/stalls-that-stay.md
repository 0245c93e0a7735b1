# Three stalls without a fix

Each costs time and no result, and has a test that is marked as a known bug.

**A record stays held if its worker dies during a long hang** (`FailedRecordIT`). A call that would have returned a moment later, and one that never returns, leave the same hold behind. A retry by the next owner, at once or after a delay, hangs that owner's thread for two progress timeouts in the second case, and leaves it spinning. `callThatNeverReturnsBlocksOnlyItsTaskAndNoLaterOwner` forbids that. No retry was built.

**A missing marker is not written without the ACL Alter on the cluster** (`TornTransactionTest`). Kafka accepts `WriteTxnMarkers` only with a grant on the cluster.

| Option | Verdict |
| --- | --- |
| Refuse a worker without that ACL on brokers that can skip markers | Kafka 4.4.1 has the fix and looks like 4.4.0, so its users would have to grant it too |
| Let the producer commit an empty transaction there | A fenced producer cannot. If a live one dies in that transaction, the abort tears the earlier commit |

**A pause of 300 ms causes a failover** (`PeerVerdictTest`). Until it ends, such a pause looks like a power loss, which must fail over in that time. A longer default only exchanges the two stalls. After one wrong verdict, the worker's timeout already grows for some minutes.
