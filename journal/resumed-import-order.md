# A resumed import lost corrections

Found by an independent model tester. 100 of 100 corrected totals were replaced by those of an earlier file that had
been written again.

**Cause.** Each file resumed separately, although totals depend on the order of the files.

**Fix.** A resumed import skips only IDs.

**Test.** `FileImportTest.resumedImportSendsCorrectionsAfterARewrittenFile`.

**Cost.** All totals are sent again.
