# A lost partition registration left a transaction without markers

**Found by** an independent model tester, with broker pauses and stops alone. On Kafka 4.2.2, 40 payments had 20 results for good, and the output's readers were blocked.

**Cause.** A new coordinator answers a repeated `AddPartitionsToTxn` from [unreplicated state](durable-fence.md). The records were appended, the next election lost the registration, and so no commit, fence or timeout wrote a marker. With a partly lost registration, only some partitions would commit.

**Fix.** The producer registers every partition itself before it writes, also with a single leader or none. After a failed attempt, the answer counts only after an acknowledged write in the same leader epoch, as for a repeated commit.

**Model.** `registration.pml` came after the code. It fails if a leader registers even one partition, and the first fix still left two cases to leaders: a partition that the producer's metadata lacked, and the records that a recovery command appends before its commit. The producer now waits for the metadata and registers both.

**Tests.** The four tests of registrations in `UnreplicatedCoordinatorIT`, one of them for a partly lost registration.

**Rejected.** The repair of markers on Kafka 4.2 too. It needs the ACL Alter on the cluster, and acts only afterwards.

**Cost.** One more round trip for a transaction with a single leader that did not begin early.

**Limit.** A worker of 0.1.0 or 0.2.0 can still leave such a transaction. Its task then [halts and names it](lost-marker.md).
