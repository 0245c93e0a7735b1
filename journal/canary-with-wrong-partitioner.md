# An outage let the canaries' partitioner take effect

**Found by** a model reviewer, in the cost of [an earlier fix](absent-majority.md).

**Cause.** After 5 minutes, two workers replaced an absent majority. With a wrong hash that the stored keys did not contradict, they then rejected valid payments.

**Fix.** That timeout no longer applies to a new hash, unless it is the only candidate. Such a change waits for `attest upgrade remove --absent`, and the coordinator logs that. Other changes keep the timeout, because they reject nothing.

**Test.** `DeploymentTest.absentMajorityDelaysAnUnprovenHashUntilItIsRemoved`.

**Cost.** A deployment of such a hash onto fewer new disks stalls until that command. Canaries that are at least half of the workers still replace the others after 20 s.
