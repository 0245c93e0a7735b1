# The dead letter of an undecoded record lacked its header

**Found by** a model tester. The copy of a record above 16 MiB had no key and value, and no `attest.error.omitted`.

**Cause.** The task passed no defect to the function that writes the copy.

**Fix.** It passes the defect of the fetched batch.

**Test.** `StoreFailureTest.deadLetterOfAnUndecodedRecordSaysWhatItOmits`.
