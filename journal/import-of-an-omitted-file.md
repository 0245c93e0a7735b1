# A refused file blocked the cut-over permanently

Found by an independent model tester. An import refused an empty part, and the operator omitted it. `cutover` then required that file, with every override.

**Cause.** Only a successful import cleared a receipt.

**Fix.** `attest import --abandon FILE` clears the receipts of that path, and the refusal names it.

**Test.** `RestoreGuardIT.refusedImportBlocksTheCutoverUntilItIsRepeatedOrAbandoned`.
