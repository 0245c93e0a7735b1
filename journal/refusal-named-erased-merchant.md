# An import's refusal kept an erased merchant's name and total

**Found by** a model tester, who searched the decoded disks and snapshots after an erasure.

**Cause.** A task stores its last refusal in the import ledger, for the command to read. The text named the merchant and its amounts, and the ledger belongs to no subject.

| Option | Why not |
| --- | --- |
| Store the text under the merchant's key | The command reads one commit, so the ledger would have to name that key |
| Leave the merchant to the workers' logs | The command's advice, such as `in_total`, concerns one row |
| **Store a hash and no amount** | Chosen. The command finds the name in its own files |

**Tests.** `ErasureTest.refusalOfATotalHasNeitherItsMerchantNorAnAmount`, `RestoredTotalTest`, and `RestoreIT` for the name in the command's message.

**Cost.** A refused import reads its files with totals once more, and its message has no amounts. A refusal that 0.4.0 has stored stays until the next import.
