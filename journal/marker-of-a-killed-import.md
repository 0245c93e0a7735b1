# A killed import blocked the cut-over permanently

Found by an independent model tester. After SIGINT and a correction of a file, the import exited with 0, but `cutover` still reported an open import.

**Cause.** The import ID depends on the files' content, so no later run closed the first marker. It expires by stream time, which does not advance before a cut-over.

**Fix.** Before a cut-over, a run records its import ID after its receipts. The command that clears the last receipt closes all recorded imports.

**Test.** `RestoreGuardIT.killedImportIsClosedOnceItsReplacedFileIsAbandoned`.

**Limit.** Below feature level 3 there are no receipts, so only the original files close the import.
