# A secret with a slash was logged

Found by a model tester, with `snapshot.store=s3://KEY:SE/CRET@bucket`.

**Cause.** The check for credentials ended at the first slash, and the provider's refusal repeated the URI.

**Fix.** No refusal repeats a URI that has an `@`. A valid prefix may still have one.

**Test.** `DirectoryStoreTest.anUnusableUriIsRefusedWithoutItsSecret`.
