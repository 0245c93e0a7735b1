# Shards of two applications passed as one backup

Found in a model's review of the code.

**Cause.** Only the shards' partitions and partition counts were compared.

**Fix.** Their application and output must be equal too, or in export version 1 their input.

**Test.** `ImportIdentityTest.shardsOfDifferentApplicationsAreRefused`.
