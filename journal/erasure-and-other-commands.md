# An import and a check after an erasure

The manual listed both as limits.

- **An imported total of an erased merchant was only logged,** and `attest import` reported success. The task cannot tell a new balance from a repeated import, which would undo the erasure, so it still does not apply the row. It now records a refusal, with which the command fails. The ledger is part of the state, so the text does not name the merchant. Test: `ErasureTest.importedTotalOfAnErasedMerchantIsRefusedWithoutItsName`.
- **`attest check` reported right totals as wrong** if an erasure ran meanwhile, because it reads the tombstones at its start. Following the control topic would not suffice: a result can be visible before its tombstone. A failed check now reads that topic again, and starts again, at most twice, if it shows another tombstone or an unreported request. `RecordedGenerationsTest` tests that condition; no test runs the whole command beside an erasure.

Three limits remain, each with a test in `ErasureTest` that is expected to fail.

| Limit | Why it stays |
| --- | --- |
| A guessed subject can be tested against its tombstone | A replay must recognize the subject's keys from the tombstone alone. A salt beside the hash does not stop a guess, and a secret elsewhere would be a new requirement of every restore |
| An idle task keeps the merchant's payment IDs | They expire by stream time. Deleting them would accept retries again |
| A store that a rollback has removed, an earlier export and a table's topic keep the data | The running version has no function from those keys to a subject, or the data is outside the application |
