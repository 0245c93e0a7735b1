# An import and a check after an erasure

The manual listed both as limits.

- **An imported total of an erased merchant was only logged,** and `attest import` reported success. The task cannot tell a new balance from a repeated import, which would undo the erasure, so it still does not apply the row. It now records a refusal, with which the command fails. The ledger is part of the state, so the text does not name the merchant. Test: `ErasureTest.importedTotalOfAnErasedMerchantIsRefusedWithoutItsName`.
- **`attest check` reported right totals as wrong** if an erasure ran meanwhile, because it reads the tombstones at its start. Following the control topic would not suffice: a result can be visible before its tombstone. A failed check now reads that topic again, and starts again, at most twice, if it shows another tombstone or an unreported request. `RecordedGenerationsTest` tests that condition; no test runs the whole command beside an erasure.

Three limits remain, each with a test in `ErasureTest` that is expected to fail. We [tried a fix](../experiments/erasure-and-restore-attempts/README.md) for each.

| Limit | Attempt | Why it failed |
| --- | --- | --- |
| A guessed subject can be tested against its tombstone | An HMAC with a secret from the configuration | A failover with another secret was exact by its plan, and gave a total of 4 instead of 1. A key ID would turn that into a refusal without a way on. There is no default either: a replay must recognize the subject from what it can read, so a generated secret would lie beside the hash |
| An idle task keeps the merchant's payment IDs | After an erasure, stream time follows the brokers' clock | The IDs left the changelog, but so did every other merchant's, whose retry was accepted. Deleting only the erased merchant's would accept its retries, which the contract makes duplicates. Replacing them by hashes needs a deletion in windowed sets, and was not tried |
| A store that a rollback has removed keeps the data | Tasks empty it, like a dropped store, because the running version has no function from its keys to a subject | That sufficed if the subject also had an entry in a current store. Otherwise the task gets no tombstone and so no merge, and all three disks kept the value. It also makes every mistaken rollback delete its store at once |

Copies in `set-aside/` are the operator's, and can be the last ones of lost commits. Erasing them was not tried.
