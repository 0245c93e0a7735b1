# Background work of one task burdened the others

A review by an independent model suspected three cases. Each showed in a test of the store; none was tried on real processes.

| Case | Fix | Test |
| --- | --- | --- |
| Standbys shrank their filters only when they could start a load, so not during a failover | They shrink in every role | `DiskIsolationTest#standbyReleasesItsFiltersWhileAnOwnerRecovers` |
| Loads, verifications and transfers could take every background thread | They leave one to checkpoints. The pool has at least six threads instead of three | `JobQueueTest#urgentJobsLeaveAThreadForCheckpoints` |
| Closing a store waited for its load, and that for another task's load | The wait can be cancelled | `FilterGrowthTest` |
