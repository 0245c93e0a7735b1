# A replay with another amount passed as exact

**Found by** a review of the recovery's checks, and shown in the simulation. Kafka lost an import of totals, the commits after it and the end of the input. The producer sent the payment again with another amount. The replay gave the same statuses, so the task continued from a total that no committed result had.

**Cause.** The order of an import and the payments is lost with their commits, so totals can differ on an intact input, and the replay did not compare them.

**Fix.** An input can replace a record only at an election. If one is inside the replayed range, the totals are compared too, and a difference halts the task until an operator accepts it.

| Option | Outcome |
| --- | --- |
| Always compare the totals | Not built. Most recoveries of an import would need an acceptance |
| Print a loss at any election of the input | Not built. The outage that loses commits usually elects the input's leader too, but after the replayed range |
| Derive each amount from two consecutive results | Not built. It cannot check a total's first result, or the first after the import |

**Tests.** `IncompleteEvidenceTest#replayAfterAnImportOfTotalsFindsAPaymentWithAnotherAmount`, and `#replayAfterAnImportOfTotalsNeedsNoAcceptanceIfTheElectionFollowsItsInput`.

**Cost.** One lookup for each input partition of such a plan. If a harmless election is inside the range, and the import had preceded a replayed payment of the same total, the operator must accept the difference.
