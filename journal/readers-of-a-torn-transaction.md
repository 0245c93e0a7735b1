# No client can hide a tear from readers

**Problem.** Across two elections, Kafka's coordinator can [commit a transaction in some partitions and abort it in others](../attest-kafka/README.md#unreplicated-coordinator-state). Until the repair, a `read_committed` reader sees the committed part, also results whose commit the changelog has aborted (`TornTransactionTest#readerSeesNoResultOfATornTransaction`).

**Why no client can prevent it.** A partition shows a record as soon as it has a commit marker, and it decides that alone. Coordinators write the markers, one partition at a time. A client's last influence is its commit request, which it must send for any result to become visible. Take two runs that are equal up to that request. In one the decision is replicated. In the other a follower that lacks it wins a later election, after the first marker was written, and aborts the rest. The client has done the same in both, and no request withdraws a marker. So any client that ever commits to two partitions can be torn.

| Alternative | Why it fails |
| --- | --- |
| Commit the changelog first, and the results in a second transaction | Results would follow their commit, but the second transaction can still tear between two output partitions. Each result would also wait for two commits |
| One transaction for each partition | Readers then see a part of each commit all the time |
| Check the coordinator's replicas before the request | The follower can pause after the check |
| Let readers check the changelog | They are other programs, with plain consumers |

**Decision.** The committed part wins. The next owner completes it before the task continues, so a reader's results are late but never withdrawn. If the evidence has expired, the task halts. Only a broker that writes no marker for an unreplicated decision removes the interval.
